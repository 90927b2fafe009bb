//! Foundings and excuses among nodes that the test plays, so that it can say what their clocks read.

use inforce_link::Link;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::*;
use crate::health::Health;
use crate::net::wire;
use crate::operate::FORMATION_POLL;
use crate::repair::Attendance;

const DAY_MS: u64 = 86_400_000;

/// A real node with the right clock, and two others that are 1 and 2 days ahead. Both of those are
/// parked, and wait for a member that is absent.
pub(crate) struct Scene {
    pub(crate) run: Run,
    pub(crate) peers: Vec<NodeAddress>,
    /// Neither this machine's clock, nor the earliest or the latest of them all.
    pub(crate) median_ms: u64,
    told: Arc<Mutex<Vec<Request>>>,
    _dir: TempDir,
}

fn absent() -> NodeName {
    NodeName::from(4)
}

impl Scene {
    pub(crate) async fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let authority = Authority::create(&dir.path().join("authority")).unwrap();
        let issue = |name: NodeName| {
            let place = dir.path().join(name.as_str());
            authority.issue(&Identity::Node(name), Authority::DEFAULT_LIFETIME, &place).unwrap();
            Credentials::load(place).unwrap()
        };
        let config = Config {
            data: dir.path().join("data"),
            watermark: None,
            dialer: Dialer::new(issue(1.into()), Vec::new()),
            seeds: Vec::new(),
            snapshot_every: None,
            clock: WallClock::default(),
        };
        let run = Run::new(config, Handle::current()).unwrap();
        let median_ms = WallClock::local_ms() + DAY_MS;
        let names = [2, 3].map(NodeName::from);
        let told = Arc::<Mutex<_>>::default();
        let mut peers = Vec::new();
        for (name, unix_ms) in names.into_iter().zip([median_ms + DAY_MS, median_ms]) {
            let attendance =
                Attendance { present: names.into(), has_majority: true, ..<_>::default() };
            let health = Health {
                run_id: !run.id,
                unix_ms,
                parked: true,
                awaited: [absent()].into(),
                attendance: Some(attendance),
                ..run.health()
            };
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            peers.push(NodeAddress { name, address: listener.local_addr().unwrap().to_string() });
            tokio::spawn(play(listener, Acceptor::new(issue(name)), health, Arc::clone(&told)));
        }
        Self { run, peers, median_ms, told, _dir: dir }
    }

    pub(crate) fn addresses(&self) -> Addresses {
        self.peers.iter().map(|it| (it.name, it.address.as_str().into())).collect()
    }

    /// Waits until `date` gives the median. On a busy machine a peer may answer too late to count.
    pub(crate) async fn expect_median(&self, date: impl AsyncFn() -> Option<u64>) {
        let began = std::time::Instant::now();
        loop {
            let date = date().await;
            if date == Some(self.median_ms) {
                return;
            }
            assert!(began.elapsed() < TIMEOUT, "{date:?}, where the median is {}", self.median_ms);
            tokio::time::sleep(FORMATION_POLL).await;
        }
    }
}

async fn play(
    listener: TcpListener,
    acceptor: Acceptor,
    health: Health,
    told: Arc<Mutex<Vec<Request>>>,
) {
    while let Ok((socket, _)) = listener.accept().await {
        if let Ok(Arrival { link, .. }) = acceptor.accept(socket).await {
            tokio::spawn(obey(link, health.clone(), told.clone()));
        }
    }
}

/// Agrees to everything, and notes it.
async fn obey(link: Link, mut health: Health, told: Arc<Mutex<Vec<Request>>>) {
    let (sender, mut receiver) = link.split();
    let (replies, mut queue) = mpsc::channel(8);
    tokio::spawn(async move {
        wire::send_all(sender, None, &mut queue, |message| {
            Some(wire::Outgoing { message, may_linger: false })
        })
        .await
    });
    while let Ok(calls) = wire::receive(&mut receiver).await {
        for (number, request) in calls {
            if let Request::Refound(history) = request {
                health.history = Some(history);
            }
            let reply = if matches!(request, Request::Health) {
                Reply::Health(health.clone())
            } else {
                told.lock().push(request);
                Reply::Operated(Ok(()))
            };
            _ = replies.send((number, reply)).await;
        }
    }
}

#[tokio::test]
async fn an_init_or_a_restore_is_dated_by_the_median_of_the_clocks() {
    let scene = Scene::start().await;
    let members = scene.addresses();
    scene
        .expect_median(async || Some(scene.run.new_lineage(&members, 0).await.history.generation))
        .await;
}

#[tokio::test]
async fn so_are_an_excuse_and_the_history_that_it_founds() {
    let scene = Scene::start().await;
    let excuse = async || {
        crate::excuse(&scene.run.config.dialer, &scene.peers, absent(), true).await.ok()?;
        match scene.told.lock().pop()? {
            Request::Excuse { joins, unix_ms, .. } => Some((unix_ms, joins?)),
            _ => None,
        }
    };
    scene.expect_median(async || excuse().await.map(|(unix_ms, _)| unix_ms)).await;
    scene.expect_median(async || excuse().await.map(|(_, history)| history.generation)).await;
}

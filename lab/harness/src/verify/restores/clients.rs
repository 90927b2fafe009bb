//! The load of a run with restores: changes to every cluster that runs, and checks on every server.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use inforce_api::{CheckReply, CheckRequest, Grant, Verdict, WriteRequest, client::Client};
use inforce_checker::history::{Event, Server};
use inforce_checker::restores::{Check, Key, Point, Record, Reply};
use inforce_local::Fleet;
use inforce_worker::{Cache, Demand, Fallback, Question, Token};
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::sleep};

use crate::chance::{random_range, random_ratio};
use crate::verify::{clock::Clock, event_log::EventLog, flags::Args};

/// The last scene may go on for this long after the run's time is up.
const OVERTIME: Duration = Duration::from_secs(120);
const GRANTS_A_REQUEST: usize = 2_000;
const TIMEOUT: Duration = Duration::from_secs(5);
const HTTP_PAUSE: Duration = Duration::from_millis(10);
const ROUND: u32 = 8;

pub(super) struct Clients {
    pub(super) clock: Clock,
    pub(super) event_log: EventLog,
    keys: u32,
    next_key: AtomicU32,
    /// The clusters that take changes. The first is the one in use.
    clusters: Mutex<Vec<Client>>,
    news: Mutex<News>,
    is_over: AtomicBool,
}

/// What a probe knows before it asks.
#[derive(Clone, Copy, Default)]
struct News {
    told: Point,
    /// The change that was acknowledged there.
    latest: Key,
    /// The last one that any other history acknowledged.
    elsewhere: Key,
}

impl Clients {
    pub(super) fn new(args: &Args, clock: Clock, event_log: EventLog) -> Arc<Self> {
        Arc::new(Self {
            clock,
            event_log,
            keys: (args.duration + OVERTIME).as_secs() as u32 * args.load.writes,
            next_key: AtomicU32::default(),
            clusters: Mutex::default(),
            news: Mutex::default(),
            is_over: AtomicBool::default(),
        })
    }

    pub(super) fn record(&self, record: Record) {
        self.event_log.record(&Event::Restores(record));
    }

    /// Writes the grants that the run is going to revoke.
    pub(super) async fn prepare(&self, cluster: &Client) -> Result<Point> {
        let keys = Vec::from_iter((0..self.keys).map(Key).filter(|it| it.is_granted_at_first()));
        let mut last = Point::default();
        for keys in keys.chunks(GRANTS_A_REQUEST) {
            let request = WriteRequest::new(keys.iter().map(|&it| grant(it).grant()).collect());
            last = point(cluster.write(&request).await?.token);
        }
        Ok(last)
    }

    pub(super) fn write_to(&self, clusters: Vec<Client>) {
        *self.clusters.lock() = clusters;
    }

    /// From now on, every answer must be from `start`, or from later in its history.
    pub(super) fn expect(&self, start: Point) {
        let mut news = self.news.lock();
        *news = News { told: start, elsewhere: news.latest, ..*news };
    }

    /// Each server is asked over HTTP, through a handle, and through a handle that has neighbours.
    /// The handles are left out for another `--binary`, whose regions this build may not read.
    pub(super) fn start(self: &Arc<Self>, args: &Args, fleet: &Fleet) -> Result<JoinSet<()>> {
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().keep_writing(args.load.writes));
        let http =
            reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build()?;
        let urls = Vec::from_iter(fleet.servers().iter().filter_map(|it| it.url.clone()));
        let pause =
            Duration::from_secs(2 * args.servers as u64) * ROUND / u32::try_from(args.checks)?;
        for (server, url) in urls.iter().enumerate() {
            tasks.spawn(self.clone().ask_over_http(server, http.clone(), url.clone()));
            for urls in [Vec::new(), urls.clone()].into_iter().filter(|_| args.binary.is_none()) {
                let cache = Cache::open(&fleet.server(server).cache);
                let cache = cache.with_fallback(&Fallback { urls, ..Fallback::default() })?;
                let clients = self.clone();
                tasks.spawn_blocking(move || clients.ask_handle(server, &cache, pause));
            }
        }
        Ok(tasks)
    }

    pub(super) async fn stop(&self, tasks: JoinSet<()>) {
        self.is_over.store(true, Relaxed);
        tasks.join_all().await;
    }

    async fn keep_writing(self: Arc<Self>, rate: u32) {
        let mut writes = JoinSet::new();
        let mut due = tokio::time::interval(Duration::from_secs(1) / rate);
        while !self.is_over.load(Relaxed) && self.next_key.load(Relaxed) < self.keys {
            due.tick().await;
            let clusters = self.clusters.lock();
            let choice = if random_ratio(1, 5) { random_range(0..clusters.len()) } else { 0 };
            let key = Key(self.next_key.fetch_add(1, Relaxed));
            writes.spawn(self.clone().change(clusters[choice].clone(), key));
        }
        writes.join_all().await;
    }

    /// It is sent only once, since a second attempt could reach another history.
    async fn change(self: Arc<Self>, cluster: Client, key: Key) {
        let change =
            if key.is_granted_at_first() { grant(key).revoke() } else { grant(key).grant() };
        let node = cluster.only(random_range(0..cluster.urls().len())).with_timeout(TIMEOUT);
        let began = self.clock.now();
        let reply = node.write_once(0, &WriteRequest::new(vec![change])).await;
        let acknowledged = reply.ok().map(|it| point(it.token));
        self.record(Record::Change(key, self.clock.until_now(began), acknowledged));
        let Some(point) = acknowledged else { return };
        let mut news = self.news.lock();
        if point.origin != news.told.origin {
            news.elsewhere = key;
        } else if point.position > news.told.position {
            *news = News { told: point, latest: key, ..*news };
        }
    }

    async fn ask_over_http(self: Arc<Self>, server: Server, http: reqwest::Client, url: String) {
        while !self.is_over.load(Relaxed) {
            let (key, finish) = self.begin_check(server);
            let question: CheckRequest = grant(key).into();
            let response = http.post(format!("{url}/v1/check")).json(&question).send();
            let reply =
                async { response.await?.error_for_status()?.json::<CheckReply>().await }.await;
            finish(
                reply
                    .map(|it| (it.decision == Verdict::Allow, it.position.0))
                    .map_err(|it| it.to_string()),
            );
            sleep(HTTP_PAUSE).await;
        }
    }

    fn ask_handle(&self, server: Server, cache: &Cache, pause: Duration) {
        while !self.is_over.load(Relaxed) {
            for _ in 0..ROUND {
                let (key, finish) = self.begin_check(server);
                let subject = subject(key);
                let reply = cache.ask(Question::new(&subject, "read", "chart"), Demand::default());
                finish(reply.map(|it| (it.allowed, it.position.0)).map_err(|it| it.to_string()));
            }
            std::thread::sleep(pause);
        }
    }

    /// Chooses what to ask. The function records the reply.
    fn begin_check(&self, server: Server) -> (Key, impl FnOnce(Reply)) {
        let News { told, latest, elsewhere } = *self.news.lock();
        let any = Key(random_range(0..self.next_key.load(Relaxed).max(1)));
        let key = [latest, elsewhere, any][random_range(0..3)];
        let began = self.clock.now();
        (key, move |reply| {
            let span = self.clock.until_now(began);
            self.record(Record::Check(Check { server, span, told, key, reply }));
        })
    }
}

pub(super) fn point(token: Token) -> Point {
    Point { origin: token.origin.0, position: token.position.0 }
}

fn subject(key: Key) -> String {
    format!("user-{}", key.0)
}

fn grant(key: Key) -> Grant {
    Grant::new(&subject(key), "read", "chart").expect("these are valid names")
}

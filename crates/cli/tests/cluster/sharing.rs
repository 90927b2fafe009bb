//! Agents that pass a snapshot on to each other, and what a bad one among them cannot do.

use futures_util::future::join_all;
use inforce_link::{Acceptor, Credentials, Dialer, Frame, Link, Purpose};
use inforce_protocol::FromFeeder;
use inforce_protocol::sharing::{Offer, Source};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, PATIENCE, reader};

/// Enough for a snapshot of several parts.
const READERS: usize = 30_000;

const GAVE_UP: &str = "loading from the node";

/// A cluster of one node, and a server that the test plays.
struct Stage {
    cluster: Cluster,
    dialer: Dialer,
    listener: TcpListener,
    /// While one of these waits, the node keeps to its snapshot.
    waiting: Vec<Link>,
}

impl Stage {
    async fn new() -> Self {
        let cluster = Cluster::start_with(|config| {
            (config.nodes, config.server.args) = (1, vec!["--share=127.0.0.1:0".into()]);
        })
        .await;
        cluster.write((0..READERS).map(|number| reader(number).grant())).await;
        let played = cluster.plan_server(&cluster.config().server).unwrap();
        let dialer = Dialer::new(Credentials::load(&played.tls).unwrap(), Vec::new());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        Self { cluster, dialer, listener, waiting: Vec::new() }
    }

    /// Takes the next place in the node's tree.
    async fn join(&self) -> (Link, Option<Source>) {
        let node = &self.cluster.nodes()[0].address;
        let mut link = self.dialer.dial(node, Purpose::Share).await.unwrap();
        link.send(&Offer { port: self.listener.local_addr().unwrap().port() }).await.unwrap();
        let source = link.receive().await.unwrap();
        (link, source)
    }

    /// Takes the first three places, so that the next comer is sent here, and returns the snapshot.
    async fn begin_wave(&mut self) -> Vec<Frame> {
        loop {
            let mut places = join_all([(); 3].map(|()| self.join())).await;
            places.sort_by_key(|(_, source)| source.is_some());
            let frames = snapshot(&mut places[0].0).await;
            // Otherwise the node had finished with one snapshot before all three had asked.
            if let Some((link, Some(_))) = places.pop() {
                self.waiting.push(link);
                return frames;
            }
        }
    }

    /// Starts an agent, and returns once it has come here and been sent `frames`.
    async fn supply_an_agent(&self, frames: &[Frame]) -> Link {
        self.cluster.plan_server(&self.cluster.config().server).unwrap().start().unwrap();
        let (socket, _) = timeout(PATIENCE, self.listener.accept()).await.unwrap().unwrap();
        let acceptor = Acceptor::new(self.dialer.credentials().clone());
        let (_, _, mut link) = acceptor.accept(socket).await.unwrap();
        // An agent may hang up on a liar.
        link.send_frames(frames).await.ok();
        link
    }

    /// Waits until the agent answers, and returns its log.
    async fn loaded(&self) -> String {
        assert_eq!(self.cluster.worker(1).check_patiently(&reader(READERS - 1)).await, Allow);
        std::fs::read_to_string(self.cluster.server(1).log()).unwrap()
    }
}

async fn snapshot(link: &mut Link) -> Vec<Frame> {
    let (mut frames, end) = (Vec::new(), Frame::encode(&FromFeeder::Part(Default::default())));
    while frames.last() != Some(&end) {
        frames.push(link.receive_frame().await.unwrap());
    }
    frames
}

#[tokio::test]
async fn an_agent_loads_from_another_server_and_passes_the_snapshot_on() {
    let mut stage = Stage::new().await;
    let frames = stage.begin_wave().await;
    let _link = stage.supply_an_agent(&frames).await;
    assert!(!stage.loaded().await.contains(GAVE_UP));

    let agent = loop {
        let source = stage.join().await.1.expect("the node keeps to its snapshot");
        if source.name.as_str() == stage.cluster.server(1).name {
            break source;
        }
    };
    assert!(snapshot(&mut stage.dialer.dial_source(&agent).await.unwrap()).await == frames);
}

#[tokio::test]
async fn a_server_cannot_slip_another_a_grant_that_was_revoked() {
    let mut stage = Stage::new().await;
    let mut forged = snapshot(&mut stage.join().await.0).await;
    stage.cluster.write([reader(7).revoke()]).await;
    forged[0] = stage.begin_wave().await.swap_remove(0);
    let _link = stage.supply_an_agent(&forged).await;
    assert_eq!(stage.cluster.worker(1).check_patiently(&reader(7)).await, Deny);
    assert!(stage.loaded().await.contains("something else than the node's snapshot"));
}

#[tokio::test]
async fn the_node_sends_the_rest_when_a_server_hangs_up_or_falls_silent() {
    for hangs_up in [true, false] {
        let mut stage = Stage::new().await;
        let frames = stage.begin_wave().await;
        assert!(frames.len() > 3, "the snapshot must have several parts");
        let link = stage.supply_an_agent(&frames[..2]).await;
        let _kept_open = (!hangs_up).then_some(link);
        let log = stage.loaded().await;
        assert!(log.contains(GAVE_UP) && !log.contains("no snapshot yet"), "{log}");
    }
}

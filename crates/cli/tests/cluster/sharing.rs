//! Agents that pass a snapshot on to each other, and what a bad one among them cannot do.

use std::time::Duration;

use futures_util::future::join_all;
use inforce_link::{Acceptor, Credentials, Dialer, Frame, Link, Purpose};
use inforce_protocol::FromFeeder;
use inforce_protocol::sharing::{Offer, Source, Ticket};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, TIMEOUT, logged, reader};

/// Enough for a snapshot of several parts.
const READERS: usize = 30_000;

const TICKET: Ticket = Ticket([7; 16]);

const GAVE_UP: &str = "loading from the node";

/// A cluster of one node, an agent that is yet to start, and servers that the test plays.
struct Fixture {
    cluster: Cluster,
    /// Where all of those listen.
    listener: TcpListener,
    /// A link to the node, which keeps to its snapshot while this waits, and its source.
    waiting: Option<(Link, Source)>,
}

impl Fixture {
    async fn new() -> Self {
        let cluster = Cluster::start_with(|config| {
            config.nodes = 1;
            config.server.args = vec!["--share=127.0.0.1:0".into()];
        })
        .await;
        cluster.write((0..READERS).map(|number| reader(number).grant())).await;
        cluster.plan_server(&cluster.config().server).unwrap();
        Self { cluster, listener: TcpListener::bind("127.0.0.1:0").await.unwrap(), waiting: None }
    }

    fn new_server(&self) -> Dialer {
        let server = self.cluster.plan_server(&self.cluster.config().server).unwrap();
        Dialer::new(Credentials::load(&server.tls).unwrap(), Vec::new())
    }

    /// Takes the next place in the node's tree.
    async fn join(&self) -> (Link, Option<Source>) {
        let node = &self.cluster.nodes()[0].address;
        let mut link = self.new_server().dial(node, Purpose::Share).await.unwrap();
        let port = self.listener.local_addr().unwrap().port();
        link.send(&Offer { port, ticket: TICKET }).await.unwrap();
        let _records = link.receive_frame().await.unwrap();
        let source = link.receive().await.unwrap();
        (link, source)
    }

    /// Takes the first two places, so that the next comer is sent here, and returns the snapshot.
    async fn begin_wave(&mut self) -> Vec<Frame> {
        loop {
            let mut places = join_all([(); 2].map(|()| self.join())).await;
            places.sort_by_key(|(_, source)| source.is_some());
            let frames = snapshot(&mut places[0].0).await;
            // Otherwise the node had finished with one snapshot before both had asked.
            if let Some((link, Some(source))) = places.pop() {
                self.waiting = Some((link, source));
                return frames;
            }
        }
    }

    /// Starts the agent, and returns once it has come here and been sent `frames`.
    async fn supply_the_agent(&self, frames: &[Frame]) -> Link {
        let name = self.waiting.as_ref().unwrap().1.name;
        let source = self.cluster.servers().into_iter().find(|it| it.name == name.as_str());
        let acceptor = Acceptor::new(Credentials::load(&source.unwrap().tls).unwrap());
        self.cluster.server(0).start().unwrap();
        let (socket, _) = timeout(TIMEOUT, self.listener.accept()).await.unwrap().unwrap();
        let mut link = acceptor.accept(socket).await.unwrap().link;
        assert_eq!(link.receive::<Ticket>().await.unwrap(), TICKET);
        // An agent may hang up on a liar.
        link.send_frames(frames).await.ok();
        link
    }

    /// Waits until the agent answers, and returns its log.
    async fn loaded(&self) -> String {
        assert_eq!(self.cluster.worker(0).check_waiting(&reader(READERS - 1)).await, Allow);
        logged(&self.cluster.server(0), "downloaded a snapshot").await
    }
}

async fn snapshot(link: &mut Link) -> Vec<Frame> {
    let mut frames = Vec::new();
    let end = Frame::encode(&FromFeeder::Part(Default::default()));
    while frames.last() != Some(&end) {
        frames.push(link.receive_frame().await.unwrap());
    }
    frames
}

#[tokio::test]
async fn an_agent_loads_from_another_server_and_passes_the_snapshot_to_those_whom_the_node_sends() {
    let mut fixture = Fixture::new().await;
    let frames = fixture.begin_wave().await;
    let _link = fixture.supply_the_agent(&frames).await;
    assert!(!fixture.loaded().await.contains(GAVE_UP));

    let agent = loop {
        let source = fixture.join().await.1.expect("the node keeps to its snapshot");
        if source.name.as_str() == fixture.cluster.server(0).name {
            break source;
        }
    };
    let mut sent = fixture.new_server().dial_source(&agent).await.unwrap();
    sent.send(&agent.ticket).await.unwrap();
    assert!(snapshot(&mut sent).await == frames);

    // As a server would whose certificate only the nodes know to be revoked.
    let mut uninvited = fixture.new_server().dial_source(&agent).await.unwrap();
    uninvited.send(&TICKET).await.unwrap();
    assert!(uninvited.receive_frame().await.is_err());
}

#[tokio::test]
async fn a_server_cannot_slip_another_a_grant_that_was_revoked() {
    let mut fixture = Fixture::new().await;
    let mut forged = snapshot(&mut fixture.join().await.0).await;
    fixture.cluster.write([reader(7).revoke()]).await;
    forged[0] = fixture.begin_wave().await.swap_remove(0);
    let _link = fixture.supply_the_agent(&forged).await;
    assert_eq!(fixture.cluster.worker(0).check_waiting(&reader(7)).await, Deny);
    assert!(fixture.loaded().await.contains("something else than the node's snapshot"));
}

#[tokio::test]
async fn the_node_sends_the_rest_when_a_server_hangs_up_or_falls_silent() {
    for hangs_up in [true, false] {
        let mut fixture = Fixture::new().await;
        let frames = fixture.begin_wave().await;
        assert!(frames.len() > 3, "the snapshot must have several parts");
        let link = fixture.supply_the_agent(&frames[..2]).await;
        let _kept_open = (!hangs_up).then_some(link);
        let log = fixture.loaded().await;
        assert!(log.contains(GAVE_UP) && !log.contains("no snapshot yet"), "{log}");
    }
}

#[tokio::test]
async fn after_a_spoilt_attempt_an_agent_asks_only_the_node() {
    let mut fixture = Fixture::new().await;
    let frames = fixture.begin_wave().await;
    let link = fixture.supply_the_agent(&frames[..2]).await;
    let agent = fixture.cluster.server(0);
    agent.freeze();
    drop(link);
    fixture.cluster.nodes()[0].restart().unwrap();
    fixture.cluster.write([reader("ana").grant()]).await;
    // Asking to share again would bring it back here.
    fixture.begin_wave().await;
    agent.thaw();
    assert!(fixture.loaded().await.contains("no snapshot yet"));
    assert!(timeout(Duration::ZERO, fixture.listener.accept()).await.is_err());
}

//! A poison entry, which no node can read, and how an operator skips it (S1).

use std::convert::Infallible;
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use inforce_link::{Acceptor, Arrival, Credentials, Dialer};
use inforce_local::Node;
use inforce_log::{Body, Committed, Config, Extras, Log, Machine, Occasion, Saving};
use tokio::net::TcpListener;

use crate::harness::{Answer, Cluster, Page, eventually, reader};

const GARBAGE: &[u8] = b"\x7f";

/// Stands for a release that writes entries which this one does not know.
struct Stranger;

impl Machine for Stranger {
    fn apply(&mut self, entries: &[Committed], _: &dyn Fn()) -> io::Result<Vec<Bytes>> {
        // Or this node's disk would say that the entry had been used.
        let is_garbage = |it: &Committed| matches!(&it.body, Body::Proposed { command: Some(it), .. } if it == GARBAGE);
        if entries.iter().any(is_garbage) {
            return Err(io::Error::other("garbage"));
        }
        Ok(vec![Bytes::new(); entries.len()])
    }

    fn snapshot(&mut self, _: Occasion) -> Saving {
        Saving::of(|_| Err(io::Error::other("the test is too short for a snapshot")))
    }

    fn restore(&mut self, _: &mut dyn Read, _: Extras) -> io::Result<()> {
        Ok(())
    }
}

/// Takes the place of `node`, on its disk, and commits garbage.
async fn commit_garbage(cluster: &Cluster, node: &Node) {
    node.kill();
    let argv = node.argv();
    let flag = |name| &argv[argv.iter().position(|word| word == name).unwrap() + 1];
    let credentials = Credentials::load(flag("--tls")).unwrap();
    let config = Config {
        watermark: None,
        data: node.data.clone(),
        dialer: Dialer::new(credentials.clone(), Vec::new()),
        seeds: cluster.node_addresses(),
        snapshot_every: None,
        clock: Default::default(),
    };
    let log = Log::start(config, Stranger).unwrap();
    let acceptor = Arc::new(Acceptor::new(credentials));
    let listener = TcpListener::bind(flag("--listen")).await.unwrap();
    let serve = async {
        while let Ok((socket, _)) = listener.accept().await {
            let log = log.clone();
            let acceptor = acceptor.clone();
            tokio::spawn(async move {
                if let Ok(Arrival { peer, purpose, link }) = acceptor.accept(socket).await {
                    log.serve(peer, purpose, link);
                }
            });
        }
    };
    let propose = async {
        eventually("it has joined", async || log.barrier().await.is_ok()).await;
        log.hand_over_leadership(log.name()).await.unwrap();
        log.propose(Bytes::from_static(GARBAGE)).await.unwrap_err();
    };
    tokio::select! {
        () = serve => panic!("the listener has failed"),
        () = propose => log.stop().await,
    }
}

async fn supervise(cluster: &Cluster) -> Infallible {
    loop {
        let stopped = cluster.nodes().iter().filter(|node| !node.is_running());
        stopped.for_each(|node| node.start().unwrap());
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// The position in the command that a parked node tells the operator to run.
fn advised(node: &Node) -> Option<u64> {
    let log = std::fs::read_to_string(node.log()).unwrap();
    let (_, advice) = log.split_once("parked after crashes: see the runbook on `inforce skip ")?;
    advice.split_once('`')?.0.parse().ok()
}

#[tokio::test]
async fn an_entry_that_crashes_every_node_is_named_skipped_and_audited() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("ana").grant(), reader("bo").grant()]).await;
    cluster.write([reader("ana").revoke()]).await;
    commit_garbage(&cluster, &cluster.nodes()[2]).await;

    let operate = async {
        let position = || cluster.nodes().iter().find_map(|node| advised(node));
        eventually("a node names the entry", async || position().is_some()).await;
        let runbook = include_str!("../../../../docs/runbook.md");
        let runbook = runbook.replace("81234", &position().unwrap().to_string());
        let skip = Page::of(&runbook).take("An entry that crashes every node");
        let said = skip.replay(&mut cluster.shell()).await;
        assert!(said.contains("It was never acknowledged"), "{said}");
        position().unwrap()
    };
    let position = tokio::select! {
        position = operate => position,
        never = supervise(&cluster) => match never {},
    };

    cluster.write([reader("cy").grant()]).await;
    assert_eq!(cluster.export().await, ["bo,read,ward/4", "cy,read,ward/4"]);
    cluster.wait_for_servers(&cluster.servers()).await.unwrap();
    let mut worker = cluster.worker(0);
    for (subject, answer) in [("ana", Answer::Deny), ("bo", Answer::Allow), ("cy", Answer::Allow)] {
        assert_eq!(worker.check_waiting(&reader(subject)).await, answer);
    }
    for index in 0..3 {
        cluster.wait_for_node(index).await.unwrap();
        let trail = cluster.http(index, reqwest::Method::GET, "/v1/audit");
        let (_, trail) = crate::harness::reply(trail).await;
        let skip = &trail["entries"][1];
        assert_eq!(skip["position"], position, "{trail}");
        assert_eq!(skip["administration"]["skip"]["maybe_acknowledged"], false);
        assert!(skip["actor"].as_str().unwrap().contains("operator"));
    }
    cluster.inforce("audit verify").run().await.succeeded();
}

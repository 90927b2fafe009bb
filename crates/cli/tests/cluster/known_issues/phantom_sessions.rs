//! Once an application has no session open, no removal counts one.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, io, process, thread};

use inforce_api::holds_socket;
use inforce_protocol::LeaseLength;
use inforce_worker::{Hold, Holds, Question, Terms};
use reqwest::Method;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy};
use tokio::net::unix::OwnedWriteHalf;
use tokio::net::{UnixListener, UnixStream};
use tokio::process::Command;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::timeout;

use crate::harness::{Cluster, TIMEOUT, eventually, reader, reply};

const QUESTION: Question =
    Question { subject: "ana", action: "read", resource: "ward/4", scope: None };

/// Several times what a session has to close in, and an SDK to repeat its confirmation.
const PATIENCE: Duration = Duration::from_secs(5);

async fn cluster() -> Cluster {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 1;
        config.server.lease = Some(LeaseLength::MAX);
    })
    .await;
    cluster.write([reader("ana").grant()]).await;
    cluster
}

/// A server that is merely unheard, as on a busy machine, is waited for.
async fn await_verified_removal(cluster: &Cluster) {
    let began = Instant::now();
    let mut ids = (0..).map(|id: u32| id.to_string());
    eventually("her removal is verified", async || {
        let body = json!({"id": ids.next(), "changes": [reader("ana").revoke()]});
        let (_, receipt) = reply(cluster.http(0, Method::POST, "/v1/changes").json(&body)).await;
        let is_counted = receipt["holds"]["unconfirmed"].as_u64() > Some(0);
        let is_late = is_counted && began.elapsed() > PATIENCE;
        assert!(!is_late, "a session that is not open is counted: {receipt}");
        receipt["verdict"] == "verified"
    })
    .await;
}

/// Passes a connection on to the `agent`. At a `held`, it gives the way back to `withheld`, if that listens.
async fn forward(
    client: UnixStream,
    agent: PathBuf,
    withheld: UnboundedSender<OwnedWriteHalf>,
) -> io::Result<()> {
    let (mut replies, mut to_agent) = UnixStream::connect(agent).await?.into_split();
    let (mut requests, mut to_client) = client.into_split();
    tokio::spawn(async move { copy(&mut requests, &mut to_agent).await });
    let mut buffer = [0; 4096];
    while let length @ 1.. = replies.read(&mut buffer).await? {
        let bytes = &buffer[..length];
        if !withheld.is_closed() && String::from_utf8_lossy(bytes).contains(r#""held""#) {
            _ = withheld.send(to_client);
            break;
        }
        to_client.write_all(bytes).await?;
    }
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "a session that is not open is counted")]
async fn known_issue_a_hold_whose_reply_dies_with_its_agent_stays_unconfirmed() {
    let cluster = cluster().await;
    let agent = holds_socket(&cluster.server(0).cache);
    let stand_in = cluster.dir().join("proxy");
    let listener = UnixListener::bind(holds_socket(&stand_in)).unwrap();
    let (withhold, mut withheld) = unbounded_channel();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward(client, agent.clone(), withhold.clone()));
        }
    });

    let holds = Arc::new(Holds::open(&stand_in));
    eventually("the agent has died before its reply", async || {
        let holds = Arc::clone(&holds);
        let take = move || holds.hold(QUESTION, Terms::default(), drop).is_ok();
        let mut taking = tokio::task::spawn_blocking(take);
        let way_back = tokio::select! {
            way_back = withheld.recv() => way_back,
            _ = &mut taking => return false,
        };
        withheld.close();
        cluster.server(0).kill();
        drop(way_back);
        taking.await.unwrap();
        true
    })
    .await;
    cluster.server(0).start().unwrap();
    await_verified_removal(&cluster).await;
}

/// Takes a hold, and then becomes a program that has no session, and runs until its input ends.
fn be_the_application(cache: &Path) -> ! {
    let holds = Holds::open(cache);
    let _hold: Hold = loop {
        match holds.hold(QUESTION, Terms::default(), drop) {
            Ok(hold) => break hold.unwrap(),
            Err(_) => thread::sleep(Duration::from_millis(50)),
        }
    };
    let error = process::Command::new("sh").args(["-c", "echo reloaded; exec cat"]).exec();
    panic!("{error}");
}

/// The application is this same test, in a process of its own.
#[tokio::test]
#[should_panic(expected = "a session that is not open is counted")]
async fn known_issue_an_application_that_reloads_by_exec_stays_unconfirmed() {
    const CACHE: &str = "RELOADING_APPLICATIONS_CACHE";
    if let Some(cache) = env::var_os(CACHE) {
        be_the_application(cache.as_ref());
    }
    let cluster = cluster().await;
    let mut command = Command::new(env::current_exe().unwrap());
    command.arg("known_issue_an_application_that_reloads_by_exec");
    command.env(CACHE, &cluster.server(0).cache).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut application = command.kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(application.stdout.take().unwrap()).lines();
    let reloaded =
        async { while !lines.next_line().await.unwrap().unwrap().ends_with("reloaded") {} };
    timeout(TIMEOUT, reloaded).await.unwrap();
    await_verified_removal(&cluster).await;
}

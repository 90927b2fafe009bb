//! L9: a session is open until it is confirmed, its process has exited, or its server is struck off.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use inforce_api::{HoldEvent, holds_socket};
use inforce_link::Purpose;
use inforce_protocol::{AgentId, HoldsStatement, RecordRequest, Recorded, Stint};
use inforce_worker::{Holds, Question, Terms};
use reqwest::Client;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio::task::block_in_place;

use super::missing::await_missing;
use super::{
    Lines, Session, agent, await_metric, change, cluster, counts, hold, left_over, question, run,
    start_agent, write,
};
use crate::certificates::dialer;
use crate::harness::{Cluster, TIMEOUT, eventually, inforce};

async fn with_grants(servers: usize) -> Cluster {
    let cluster = cluster(servers, 0).await;
    run(&cluster, &["grant ana read ward/4", "grant bo read ward/4"]).await;
    await_socket(&cluster).await;
    cluster
}

async fn await_socket(cluster: &Cluster) {
    let socket = holds_socket(&cluster.server(0).cache);
    eventually("the socket is there", async || socket.exists()).await;
}

/// A client of the socket beside the region, where the agent sees its process.
fn beside_the_region(cluster: &Cluster) -> Client {
    let client = Client::builder().unix_socket(holds_socket(&cluster.server(0).cache));
    client.tls_certs_only([]).timeout(TIMEOUT).build().unwrap()
}

/// A session of Ana's, on a stream of its own or on one that `is_shared`.
async fn hold_through(cluster: &Cluster, client: &Client, is_shared: bool) -> Session {
    let post = |path| client.post(agent(cluster, 0, path));
    let mut body = question("ana read ward/4");
    let mut shared = None;
    if is_shared {
        let event = shared.insert(Lines::of(post("/v1/holds/streams")).await).next().await;
        let Some(HoldEvent::Opened { stream }) = event else { panic!("{event:?}") };
        body["stream"] = json!(stream);
    }
    let mut lines = Lines::of(post("/v1/holds").json(&body)).await;
    let event = lines.next().await;
    let Some(HoldEvent::Held { hold, .. }) = event else { panic!("{event:?}") };
    Session { url: agent(cluster, 0, &format!("/v1/holds/{hold}")), lines: shared.unwrap_or(lines) }
}

/// A process that has a session of Ana's on the first server.
pub(super) async fn application(cluster: &Cluster) -> Child {
    await_socket(cluster).await;
    let command = inforce("hold ana read ward/4 --cache").arg(&cluster.server(0).cache);
    let mut child = command.arg("--").arg("sh").arg("-c").arg("echo begun; sleep 300").spawn();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert_eq!(lines.next_line().await.unwrap().unwrap(), "begun");
    child
}

async fn removal(cluster: &Cluster, name: &str) -> Value {
    static IDS: AtomicU32 = AtomicU32::new(0);
    write(cluster, 0, &IDS.fetch_add(1, Relaxed).to_string(), change("revoke", name)).await
}

async fn await_verified(cluster: &Cluster, name: &str) {
    eventually(name, async || removal(cluster, name).await["verdict"] == "verified").await;
}

/// No removal of Ana's is verified on the way there.
async fn await_left_over(cluster: &Cluster, sessions: u32) {
    eventually("her sessions alone are in doubt", async || {
        let receipt = removal(cluster, "ana").await;
        assert_eq!(receipt["verdict"], "unverified", "a session is forgotten: {receipt}");
        receipt["holds"] == left_over(sessions)
    })
    .await;
}

#[tokio::test]
async fn an_agent_answers_for_the_sessions_of_those_before_it_until_they_are_confirmed() {
    let cluster = with_grants(1).await;
    let stuck = hold_through(&cluster, &beside_the_region(&cluster), true).await;
    for is_clean in [false, true] {
        match is_clean {
            true => _ = cluster.server(0).stop().await,
            false => cluster.server(0).kill(),
        }
        start_agent(&cluster).await;
        await_left_over(&cluster, 1).await;
        await_verified(&cluster, "bo").await;
    }
    assert_eq!(stuck.end().await, 204);
    await_verified(&cluster, "ana").await;
}

#[tokio::test]
async fn or_until_their_process_has_exited_even_if_it_has_lost_its_directory() {
    let cluster = with_grants(1).await;
    let paused = application(&cluster).await;
    let id = Pid::from_raw(paused.id().unwrap().try_into().unwrap()).unwrap();
    kill_process(id, Signal::STOP).unwrap();
    cluster.server(0).kill();
    fs::remove_dir_all(&cluster.server(0).data).unwrap();
    start_agent(&cluster).await;
    await_left_over(&cluster, 1).await;
    // Nobody reaps it.
    kill_process(id, Signal::KILL).unwrap();
    await_verified(&cluster, "ana").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_confirmation_that_no_agent_has_heard_reaches_the_next() {
    let cluster = with_grants(1).await;
    let holds = Holds::open(&cluster.server(0).cache);
    let question = Question { subject: "ana", action: "read", resource: "ward/4", scope: None };
    let take = || block_in_place(|| holds.hold(question, Terms::default(), drop)).unwrap().unwrap();
    let [prompt, stuck] = [take(), take()];
    cluster.server(0).kill();
    drop(prompt);
    block_in_place(|| holds.flush());
    start_agent(&cluster).await;
    await_left_over(&cluster, 1).await;
    drop(stuck);
    await_verified(&cluster, "ana").await;
}

#[tokio::test]
async fn a_stream_that_its_living_application_has_closed_ends_no_session() {
    let cluster = with_grants(1).await;
    let at_the_port = Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let mut urls = Vec::new();
    for client in [beside_the_region(&cluster), at_the_port.clone()] {
        for is_shared in [false, true] {
            urls.push(hold_through(&cluster, &client, is_shared).await.url);
        }
    }
    await_metric(&cluster, "holds_unconfirmed_total 4").await;
    await_left_over(&cluster, 4).await;
    for url in urls {
        assert_eq!(at_the_port.delete(url).send().await.unwrap().status(), 204);
    }
    await_verified(&cluster, "ana").await;
}

/// The first server's agent, as the file in its directory names it.
fn on_record(cluster: &Cluster) -> AgentId {
    let line = fs::read_to_string(cluster.server(0).data.join("on-record")).unwrap();
    line.split(' ').next().unwrap().parse().unwrap()
}

/// Has a server's directory say that `agent` ran there before the machine was started.
fn pretend_reboot(cluster: &Cluster, server: usize, agent: AgentId) {
    let directory = &cluster.server(server).data;
    let inode = directory.metadata().unwrap().ino();
    fs::write(directory.join("on-record"), format!("{agent} 0 {inode:x}\n")).unwrap();
}

fn copy_credentials(from: &Path, to: &Path) {
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[tokio::test]
#[should_panic(expected = "its old name is missing")]
async fn known_issue_a_server_that_is_renamed_after_a_crash_stays_missing() {
    let cluster = with_grants(2).await;
    cluster.server(1).stop().await;
    let ended = hold(&cluster, 0, "ana read ward/4").await;
    let first = on_record(&cluster).to_string();
    cluster.server(0).kill();
    await_missing(&cluster, &["server-1"]).await;
    copy_credentials(&cluster.server(1).tls, &cluster.server(0).tls);
    start_agent(&cluster).await;
    assert_eq!(ended.end().await, 204);
    let file = cluster.server(0).data.join("on-record");
    let has_spoken = async || !fs::read_to_string(&file).is_ok_and(|it| it.contains(&first));
    eventually("it has spoken for the last agent", has_spoken).await;
    assert_eq!(removal(&cluster, "bo").await["verdict"], "verified", "its old name is missing");
}

#[tokio::test]
async fn without_its_predecessors_list_of_sessions_an_agent_needs_a_reboot_to_speak_for_it() {
    let cluster = with_grants(1).await;
    let _stuck = hold_through(&cluster, &beside_the_region(&cluster), false).await;
    let first = on_record(&cluster);
    cluster.server(0).kill();
    _ = fs::remove_file(PathBuf::from(format!("{}.sessions", cluster.server(0).cache.display())));
    await_missing(&cluster, &["server-1"]).await;
    start_agent(&cluster).await;
    assert_eq!(hold(&cluster, 0, "bo read ward/4").await.end().await, 204);
    cluster.server(0).stop().await;
    assert_eq!(removal(&cluster, "ana").await["verdict"], "unverified");

    pretend_reboot(&cluster, 0, first);
    start_agent(&cluster).await;
    await_verified(&cluster, "ana").await;
}

#[tokio::test]
async fn an_agent_on_a_copy_of_a_running_servers_disk_leaves_that_on_record() {
    let cluster = with_grants(2).await;
    let _stuck = hold(&cluster, 0, "ana read ward/4").await;
    let [original, copy] = [0, 1].map(|it| cluster.server(it));
    copy.stop().await;
    copy_credentials(&original.tls, &copy.tls);
    pretend_reboot(&cluster, 1, on_record(&cluster));
    copy.start().unwrap();
    eventually("it has asked", async || !copy.data.join("on-record").exists()).await;
    original.freeze();
    await_missing(&cluster, &["server-1"]).await;
}

/// The log has what a run of the agent's machine said before that was reverted.
#[tokio::test]
async fn an_agent_goes_on_record_again_beyond_a_stint_that_it_knows_nothing_of() {
    let cluster = with_grants(1).await;
    let mut first = hold(&cluster, 0, "bo read ward/4").await;
    let origin = cluster.write([]).await.token.origin;
    let stint = (1..=10).fold(Stint::default(), |it, nth| it.saying(nth % 2 == 1));
    let undone = HoldsStatement { origin, agent: on_record(&cluster), stint };
    let node = &cluster.nodes()[0].address;
    let mut link = dialer(&cluster.server(0).tls).dial(node, Purpose::Records).await.unwrap();
    link.send(&RecordRequest::Holds(undone)).await.unwrap();
    assert!(matches!(link.receive_within(TIMEOUT).await.unwrap(), Recorded::At(_)));
    cluster.network.set_around("server-1", inforce_faults::Flow::Cut);
    first.revoked().await;
    cluster.network.heal();

    let _stuck = hold(&cluster, 0, "ana read ward/4").await;
    cluster.server(0).freeze();
    await_missing(&cluster, &["server-1"]).await;
    assert_ne!(removal(&cluster, "ana").await["holds"], counts(0, 0));
}

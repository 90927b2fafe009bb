//! The Rust client of holds, and `inforce hold`.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use inforce_worker::{Hold, HoldError, Holds, Question, Revocation, Terms};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::oneshot;

use super::{change, cluster, counts, run, write};
use crate::harness::{Cluster, Ran, eventually, inforce};

/// A server on which ana and bo may read ward/4.
async fn server() -> Cluster {
    let cluster = cluster(1, 0).await;
    run(&cluster, &["grant ana read ward/4", "grant bo read ward/4"]).await;
    let socket = inforce_api::holds_socket(&cluster.server(0).cache);
    eventually("the socket is there", async || socket.exists()).await;
    cluster
}

type Session = (Hold, oneshot::Receiver<Revocation>);

fn hold(holds: &Holds, subject: &str) -> Result<Option<Session>, HoldError> {
    let question = Question { subject, action: "read", resource: "ward/4", scope: None };
    let terms = Terms { close_within: Some(Duration::from_secs(1)), ..Terms::default() };
    let (revoke, revoked) = oneshot::channel();
    let hold =
        tokio::task::block_in_place(|| holds.hold(question, terms, |it| _ = revoke.send(it)));
    Ok(hold?.map(|hold| (hold, revoked)))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_confirms_by_dropping_its_hold_and_ends_its_sessions_if_the_agent_falls_silent() {
    let cluster = server().await;
    let holds = Holds::open(&cluster.server(0).cache);
    assert!(hold(&holds, "cy").unwrap().is_none());
    assert!(hold(&holds, "").is_err_and(|it| !it.is_retryable()));
    assert!(
        hold(&Holds::open(cluster.dir().join("none")), "ana").is_err_and(|it| it.is_retryable())
    );

    hold(&holds, "ana").unwrap().unwrap().0.close().unwrap();
    let [(obedient, revoked), _stuck, (_standing, orphaned)] =
        ["ana", "ana", "bo"].map(|it| hold(&holds, it).unwrap().unwrap());
    let obey = async { revoked.await.inspect(|_| drop(obedient)).unwrap() };
    let (receipt, revocation) =
        tokio::join!(write(&cluster, 0, "fired", change("revoke", "ana")), obey);
    assert_eq!(receipt["holds"], counts(1, 1));
    assert_eq!(revocation.to_string(), format!("denied at position {}", receipt["position"]));

    cluster.server(0).freeze();
    assert_eq!(orphaned.await.unwrap().to_string(), "the agent has fallen silent");
    cluster.server(0).thaw();
    eventually("a new stream opens", async || matches!(hold(&holds, "bo"), Ok(Some(_)))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_workers_open_session_still_counts_after_its_agent_has_been_silent() {
    let cluster = server().await;
    let holds = Holds::open(&cluster.server(0).cache);
    let (stuck, told) = hold(&holds, "ana").unwrap().unwrap();
    cluster.server(0).freeze();
    told.await.unwrap();
    cluster.server(0).thaw();
    eventually("a new hold is taken", async || matches!(hold(&holds, "bo"), Ok(Some(_)))).await;
    let mut ids = (0..).map(|id: u32| id.to_string());
    let mut remove = async || {
        let receipt = write(&cluster, 0, &ids.next().unwrap(), change("revoke", "ana")).await;
        receipt["holds"].clone()
    };
    eventually("the server is heard", async || remove().await["servers_unheard"] == 0).await;
    for _ in 0..2 {
        assert_eq!(remove().await["unconfirmed"], 1, "the session is forgotten");
    }
    drop(stuck);
    eventually("it is confirmed", async || remove().await == counts(0, 0)).await;
}

#[tokio::test]
async fn a_command_and_all_that_it_started_are_gone_when_the_revocation_returns() {
    let cluster = server().await;
    let hold = |subject: &str, script: &str| {
        let command = inforce(&format!("hold {subject} read ward/4 --close-within 1s --cache"));
        command.arg(&cluster.server(0).cache).arg("--").arg("sh").arg("-c").arg(script)
    };
    hold("cy", "exit 5").run().await.ended(77, "denied");
    hold("ana", "echo ran; exit 5").run().await.ended(5, "ran");

    let mut stubborn = hold("ana", "trap '' TERM; setsid sleep 60 & echo $!; wait").spawn();
    let mut sleeper = String::new();
    BufReader::new(stubborn.stdout.as_mut().unwrap()).read_line(&mut sleeper).await.unwrap();
    let sleeper = Path::new("/proc").join(sleeper.trim());
    assert!(sleeper.join("stat").exists());
    assert_eq!(write(&cluster, 0, "fired", change("revoke", "ana")).await["holds"], counts(1, 0));
    assert!(!sleeper.exists());
    Ran::wait(stubborn).await.ended(77, "revoked: denied at position");
}

#[tokio::test]
async fn no_ordinary_signal_parts_a_command_from_its_hold() {
    let cluster = server().await;
    let script = "trap 'echo rotated' USR1; echo $$; while :; do sleep 60 & wait; done";
    let command = inforce("hold ana read ward/4 --close-within 1s --cache");
    let command = command.arg(&cluster.server(0).cache).arg("--").arg("sh").arg("-c").arg(script);
    let mut wrapper = command.spawn();
    let id = Pid::from_raw(wrapper.id().unwrap().try_into().unwrap()).unwrap();
    let mut lines = BufReader::new(wrapper.stdout.take().unwrap()).lines();
    let shell = Path::new("/proc").join(lines.next_line().await.unwrap().unwrap());
    kill_process(id, Signal::USR1).unwrap();
    tokio::select! {
        line = lines.next_line() => assert_eq!(line.unwrap().unwrap(), "rotated"),
        ended = wrapper.wait() => panic!("the command has lost its hold: {ended:?}"),
    }
    kill_process(id, Signal::ALARM).unwrap();
    wrapper.wait().await.unwrap();
    assert!(!shell.exists());
}

/// A shell runs its trap only once its job has ended.
#[tokio::test]
async fn a_job_of_a_shell_that_has_a_trap_is_asked_to_end() {
    let cluster = server().await;
    let job = "trap 'echo tidied; exit' TERM; echo begun; sleep 60 & wait";
    let command = inforce("hold ana read ward/4 --close-within 1s --cache");
    let command = command.arg(&cluster.server(0).cache).arg("--").arg("sh").arg("-c");
    let mut wrapper = command.arg("trap : TERM; sh -c \"$0\"; :").arg(job).spawn();
    let mut lines = BufReader::new(wrapper.stdout.take().unwrap()).lines();
    assert_eq!(lines.next_line().await.unwrap().unwrap(), "begun");
    write(&cluster, 0, "fired", change("revoke", "ana")).await;
    assert_eq!(lines.next_line().await.unwrap().as_deref(), Some("tidied"));
}

/// The script names the keeper, itself, and a job in another session. It and the job ignore SIGTERM.
#[tokio::test]
async fn a_killed_hold_takes_its_command_and_all_that_it_started() {
    let cluster = server().await;
    let script = "trap '' TERM; setsid sh -c 'echo $0 $1 $$; exec sleep 300' $PPID $$ & wait";
    for victims in ["hold", "group", "keeper", "hold keeper"] {
        let mut wrapper = tokio::process::Command::new(env!("CARGO_BIN_EXE_inforce"));
        wrapper.args(["hold", "ana", "read", "ward/4", "--cache"]).arg(&cluster.server(0).cache);
        wrapper.args(["--", "sh", "-c", script]).process_group(0).stdout(Stdio::piped());
        let mut wrapper = wrapper.kill_on_drop(true).spawn().unwrap();
        let id = Pid::from_raw(wrapper.id().unwrap().try_into().unwrap()).unwrap();
        let mut lines = BufReader::new(wrapper.stdout.take().unwrap()).lines();
        let line = lines.next_line().await.unwrap().unwrap();
        let ids = line.split(' ').map(|it| Pid::from_raw(it.parse().unwrap()).unwrap());
        let [keeper, shell, job] = Vec::from_iter(ids)[..] else { panic!("{line}") };

        match victims {
            "hold" => kill_process(id, Signal::KILL).unwrap(),
            "group" => kill_process_group(id, Signal::KILL).unwrap(),
            "keeper" => kill_process(keeper, Signal::KILL).unwrap(),
            _ => {
                kill_process(id, Signal::STOP).unwrap();
                kill_process(keeper, Signal::KILL).unwrap();
                kill_process(id, Signal::KILL).unwrap();
                // The kernel ends only the command itself.
                _ = kill_process(job, Signal::KILL);
            }
        }
        let has_ended = |id: Pid| {
            fs::read_to_string(format!("/proc/{id}/stat")).map_or(true, |it| it.contains(") Z "))
        };
        eventually(victims, async || [keeper, shell, job].into_iter().all(has_ended)).await;
    }
}

/// The agent forgets a revoked session when its holder dies, so the command gets no time to tidy up.
#[tokio::test]
async fn the_command_of_a_killed_hold_is_killed_at_once() {
    let cluster = server().await;
    let script = "trap 'echo worked on' TERM; echo begun; while :; do sleep 60 & wait; done";
    let command = inforce("hold ana read ward/4 --close-within 1s --cache");
    let command = command.arg(&cluster.server(0).cache).arg("--").arg("sh").arg("-c").arg(script);
    let mut wrapper = command.spawn();
    let mut lines = BufReader::new(wrapper.stdout.take().unwrap()).lines();
    assert_eq!(lines.next_line().await.unwrap().unwrap(), "begun");
    wrapper.kill().await.unwrap();
    assert_eq!(lines.next_line().await.unwrap(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the restart has ended it")]
async fn known_issue_a_clean_restart_of_an_agent_ends_its_sessions() {
    let cluster = server().await;
    let holds = Holds::open(&cluster.server(0).cache);
    let (_hold, mut revoked) = hold(&holds, "ana").unwrap().unwrap();
    cluster.server(0).stop().await;
    cluster.server(0).start().unwrap();
    eventually("a new stream opens", async || matches!(hold(&holds, "bo"), Ok(Some(_)))).await;
    assert!(revoked.try_recv().is_err(), "the restart has ended it");
}

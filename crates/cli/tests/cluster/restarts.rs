//! A planned restart of an agent, with the test in the place of systemd.

use std::cell::Cell;
use std::fs;
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use futures_util::future::join_all;
use reqwest::{Client, Method};
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use crate::harness::{Answer, Cluster, Worker, eventually, http, reader, reply};

fn start(argv: &[String], systemd: &Path, kept: Option<OwnedFd>) -> Child {
    let pass = if kept.is_some() {
        "exec 3<&0 </dev/null; export LISTEN_FDS=1 LISTEN_PID=$$;"
    } else {
        ""
    };
    let mut command = Command::new("sh");
    command.arg("-c").arg(format!("{pass} exec \"$@\"")).arg("sh").args(argv);
    command.env("NOTIFY_SOCKET", systemd).env("INFORCE_CLOCK", "steady");
    command.stdin(kept.map_or_else(Stdio::null, Stdio::from)).kill_on_drop(true).spawn().unwrap()
}

fn stored_socket(systemd: &UnixDatagram) -> OwnedFd {
    let mut text = [0; 64];
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut room);
    let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    recvmsg(systemd, &mut [IoSliceMut::new(&mut text)], &mut control, flags).unwrap();
    assert!(text.starts_with(b"FDSTORE=1\n"));
    let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next() else {
        panic!("no socket came with the message");
    };
    files.next().unwrap()
}

#[tokio::test]
async fn a_planned_restart_of_an_agent_fails_no_check_over_http() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    cluster.write([reader("ana").grant()]).await;
    server.stop().await;
    let path = cluster.dir().join("notify");
    let systemd = UnixDatagram::bind(&path).unwrap();
    let mut agent = start(&server.argv(), &path, None);
    let url = format!("{}/v1/check", server.url.as_ref().unwrap());
    eventually("it answers", async || {
        let sent = http(Method::POST, url.clone()).json(&reader("ana")).send().await;
        sent.is_ok_and(|it| it.status().is_success())
    })
    .await;

    let answers = Cell::new(0);
    let is_over = Cell::new(false);
    let check = async |idle_connections| {
        let client = Client::builder().no_proxy().pool_max_idle_per_host(idle_connections);
        let client = client.build().unwrap();
        while !is_over.get() {
            let (_, body) = reply(client.post(&url).json(&reader("ana"))).await;
            assert_eq!(body["decision"], "allow", "{body}");
            answers.set(answers.get() + 1);
        }
    };
    let restart = async {
        for _ in 0..3 {
            let pid = Pid::from_raw(agent.id().unwrap().cast_signed()).unwrap();
            kill_process(pid, Signal::TERM).unwrap();
            assert!(agent.wait().await.unwrap().success());
            agent = start(&server.argv(), &path, Some(stored_socket(&systemd)));
            let before = answers.get();
            eventually("the next answers", async || answers.get() > before + 50).await;
        }
        is_over.set(true);
    };
    let work = async {
        let mut worker = Worker::with_grace(&server.cache);
        while !is_over.get() {
            assert_eq!(worker.check(&reader("ana")).await, Answer::Allow);
        }
    };
    tokio::join!(restart, work, join_all([0, 0, 1, 1].map(&check)));
}

/// A pipe stands for the checkpoint of 300 million grants.
#[tokio::test]
async fn a_check_waits_for_as_long_as_the_checkpoint_takes_to_read() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    cluster.write([reader("ana").grant()]).await;
    let path = server.data.join("checkpoint");
    eventually("it has a checkpoint", async || path.exists()).await;
    let checkpoint = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
    let mut worker = Worker::with_grace(&server.cache);
    assert_eq!(worker.check(&reader("ana")).await, Answer::Allow);

    server.stop().await;
    server.start().unwrap();
    let slow_disk = std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(7));
        fs::write(path, checkpoint).unwrap();
    });
    assert_eq!(worker.check(&reader("ana")).await, Answer::Allow);
    slow_disk.join().unwrap();
}

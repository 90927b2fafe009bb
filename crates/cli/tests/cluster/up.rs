//! `inforce up`: what it starts, what it leaves behind, and resuming.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use inforce_local::{ClusterFile, MemberEntry, Process};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{
    Cluster, Ran, Shell, Transcript, Worker, eventually, inforce, lease_flag, reader, turn,
};

struct Up {
    child: Child,
    cluster: ClusterFile,
    welcome: String,
}

impl Up {
    async fn start(home: &Path, flags: &str) -> Self {
        let mut child = inforce(&format!("up {flags}")).within(home).spawn();
        let mut stdout = BufReader::new(child.stdout.take().unwrap());
        let mut welcome = String::new();
        while !welcome.contains("Ctrl-C") {
            if stdout.read_line(&mut welcome).await.unwrap() == 0 {
                panic!("{:#?}", Ran::wait(child).await);
            }
        }
        Self { child, cluster: ClusterFile::read(&home.join("demo")).unwrap(), welcome }
    }

    fn cache(&self) -> &Path {
        self.cluster.servers[0].cache.as_ref().unwrap()
    }

    /// Signals it, and waits until neither a member nor a region is left.
    async fn end(mut self, signal: Signal) -> Option<i32> {
        send(self.child.id().unwrap(), signal);
        let status = self.child.wait().await.unwrap();
        let cluster = &self.cluster;
        let regions = self.cache().parent().unwrap();
        let members = || cluster.nodes.iter().chain(&cluster.relays).chain(&cluster.servers);
        eventually("nothing is left", async || !members().any(runs) && !regions.exists()).await;
        status.code()
    }
}

fn send(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), signal).unwrap();
}

fn runs(member: &MemberEntry) -> bool {
    fs::read_link(format!("/proc/{}/exe", member.pid.unwrap())).is_ok()
}

#[tokio::test]
async fn the_tour_that_it_prints_works_as_printed() {
    let _turn = turn().await;
    let home = TempDir::new().unwrap();
    let up = Up::start(home.path(), "").await;
    assert_eq!((up.cluster.nodes.len(), up.cluster.servers.len()), (3, 4));
    let file = home.path().join("demo/cluster.json").metadata().unwrap();
    assert_eq!(file.permissions().mode() & 0o777, 0o600);

    let tour: Vec<&str> = up.welcome.lines().filter(|line| line.starts_with("  ")).collect();
    let shell = Command::new("sh").args(["-c", &tour.join("\n")]).output().await.unwrap();
    let said = String::from_utf8(shell.stdout).unwrap();
    let words = said.lines().filter_map(|line| line.split([' ', ':']).next());
    let answers: Vec<_> =
        words.filter(|word| ["allow", "deny", "refused"].contains(word)).collect();
    assert_eq!(answers, ["allow", "deny", "refused", "deny"], "{said}");
    assert!(said.contains("1 fenced out"), "{said}");
    assert_eq!(up.end(Signal::INT).await, Some(0));
}

#[tokio::test]
async fn it_deals_the_servers_among_sites_and_resumes_those() {
    let _turn = turn().await;
    let home = TempDir::new().unwrap();
    for flags in ["--sites 2 --servers 3", ""] {
        let up = Up::start(home.path(), flags).await;
        let file = fs::read(home.path().join("demo/cluster.json")).unwrap();
        let file: serde_json::Value = serde_json::from_slice(&file).unwrap();
        let sites = |kind: &str| {
            Vec::from_iter(file[kind].as_array().unwrap().iter().map(|it| it["site"].clone()))
        };
        assert_eq!(sites("relays"), ["site-1", "site-1", "site-2", "site-2"]);
        assert_eq!(sites("servers"), ["site-1", "site-2", "site-1"]);
        assert!(up.cluster.relays.iter().all(runs));
        assert_eq!(up.end(Signal::TERM).await, Some(0));
    }
}

#[tokio::test]
async fn the_demo_shows_a_patients_block_and_suspends_the_firm_from_its_store() {
    let _turn = turn().await;
    let home = TempDir::new().unwrap();
    let up = Up::start(home.path(), "--demo --servers 2").await;
    assert!(!up.cluster.servers[0].argv.join(" ").contains("--lease"), "it has default leases");
    let run = |line: &str| inforce(line).within(home.path()).run();
    let printed = up.welcome.lines().find_map(|line| line.strip_prefix("  inforce ")).unwrap();
    let said = run(printed).await.stdout;
    assert!(said.starts_with("denied") && said.contains("blocked_by patient:17"), "{said}");

    let cache = up.cache().display().to_string();
    let reads = async |person: &str, chart: &str| {
        let question = format!("user:{person} reader chart:17-{chart} --store hospital");
        let ran = run(&format!("check {question} --cache {cache} --wait 10s")).await;
        ran.stdout.split_whitespace().next().unwrap_or(&ran.stderr).to_owned()
    };
    let [nurse, blocked, doctor, contractor] =
        ["ana.ruiz", "grace.tanaka", "ana.weber", "grace.patel"];
    for (person, expected) in [
        (nurse, ["allow", "deny"]),
        (blocked, ["deny", "deny"]),
        (doctor, ["allow", "allow"]),
        (contractor, ["allow", "deny"]),
    ] {
        let answers = [reads(person, "general").await, reads(person, "psychiatry").await];
        assert_eq!(answers, expected, "{person}");
    }
    run("suspend group/northwind-staffing --cluster demo").await.succeeded();
    assert_eq!(reads(contractor, "general").await, "deny");
    assert_eq!(reads(nurse, "general").await, "allow");
    up.end(Signal::INT).await;
}

#[tokio::test]
async fn the_tour_in_the_readme_prints_what_it_shows() {
    let _turn = turn().await;
    let home = TempDir::new().unwrap();
    let up = Up::start(home.path(), &lease_flag()).await;
    Transcript::of(include_str!("../../../../README.md"))
        .replay(&mut Shell::local(home.path(), &[]))
        .await;
    up.end(Signal::INT).await;
}

#[tokio::test]
async fn it_resumes_however_it_ended_and_imports_only_once() {
    let _turn = turn().await;
    let home = TempDir::new().unwrap();
    let grants = "subject,action,resource\nana,read,ward/4\nbo,read,ward/4\n";
    fs::write(home.path().join("grants.csv"), grants).unwrap();
    let mut up =
        Up::start(home.path(), &format!("--servers 1 {} --import grants.csv", lease_flag())).await;
    let mut worker = Worker::shared(up.cache());
    inforce("up").within(home.path()).run().await.ended(1, "running in");
    inforce("revoke ana read ward/4 --cluster demo").within(home.path()).run().await.succeeded();

    for signal in [Signal::TERM, Signal::KILL] {
        up.end(signal).await;
        up = Up::start(home.path(), "--import grants.csv").await;
        assert_eq!(up.cluster.servers.len(), 1);
        assert_eq!(worker.check(&reader("ana")).await, Deny);
        assert_eq!(worker.check(&reader("bo")).await, Allow);
    }
    up.end(Signal::TERM).await;
}

#[tokio::test]
async fn anyone_can_restart_an_emptied_member_from_its_argv() {
    let _turn = turn().await;
    let home = TempDir::new().unwrap();
    let up = Up::start(home.path(), &format!("--servers 1 {}", lease_flag())).await;
    let command = |line: &str| inforce(line).env("INFORCE_CLUSTER", home.path().join("demo")).run();
    command("grant ana read ward/4").await.succeeded();
    let mut successors = Vec::new();
    for member in [&up.cluster.nodes[0], &up.cluster.servers[0]] {
        let pid = member.pid.unwrap();
        send(pid, Signal::KILL);
        eventually("it is reaped", async || !Path::new(&format!("/proc/{pid}")).exists()).await;
        fs::remove_dir_all(&member.data).unwrap();
        successors.push(Process::new(member.argv.clone(), &member.log));
        successors.last().unwrap().start().unwrap();
    }
    let url = up.cluster.nodes[0].url.as_ref().unwrap();
    command(&format!("grant bo read ward/4 --url {url}")).await.succeeded();
    let mut worker = Worker::shared(up.cache());
    assert_eq!(worker.check_waiting(&reader("ana")).await, Allow);
    assert_eq!(worker.check_waiting(&reader("bo")).await, Allow);
    drop(successors);
    up.end(Signal::TERM).await;
}

#[tokio::test]
async fn the_members_need_nothing_from_it_once_it_is_gone() {
    let _turn = turn().await;
    let home = TempDir::new().unwrap();
    let up = Up::start(home.path(), &format!("--servers 1 {}", lease_flag())).await;
    inforce("grant ana read ward/4 --cluster demo").within(home.path()).run().await.succeeded();
    let cluster = up.cluster.clone();
    let cache = up.cache().to_owned();
    up.end(Signal::KILL).await;

    let members = cluster.nodes.iter().chain(&cluster.servers);
    let members: Vec<_> = members.map(|it| Process::new(it.argv.clone(), &it.log)).collect();
    members.iter().for_each(|member| member.start().unwrap());
    let answer = Worker::shared(&cache).check_waiting(&reader("ana")).await;
    let logs: Vec<String> = members.into_iter().map(|member| member.log_tail()).collect();
    fs::remove_dir_all(cache.parent().unwrap()).unwrap();
    assert_eq!(answer, Allow, "{}", logs.join("\n"));
}

#[tokio::test]
async fn a_member_started_while_its_predecessor_is_still_dying_waits_for_it() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes()[0];
    let server = cluster.server(0);
    let members: [&Process; 2] = [node, &server];
    let successors = members.map(|member| Process::new(member.argv(), member.log()));
    members.iter().for_each(|member| member.freeze());
    successors.iter().for_each(|successor| successor.start().unwrap());
    tokio::time::sleep(Duration::from_millis(500)).await;
    members.iter().for_each(|member| member.kill());

    let grant = cluster.inforce("grant ana read ward/4 --url").arg(&node.url);
    grant.run().await.succeeded();
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);
}

#[tokio::test]
async fn it_makes_no_new_cluster_where_the_nodes_have_lost_their_data() {
    let _turn = turn().await;
    let home = TempDir::new().unwrap();
    let up = Up::start(home.path(), "--servers 1").await;
    let nodes: Vec<_> = up.cluster.nodes.iter().map(|node| node.data.clone()).collect();
    up.end(Signal::TERM).await;
    nodes.iter().for_each(|data| fs::remove_dir_all(data).unwrap());
    inforce("up").within(home.path()).run().await.ended(1, "every node's data is gone");
}

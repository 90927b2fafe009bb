//! A restore lets nobody back in: the archive, its replay, the hold (H2) and the seal (H3).

mod dates;

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use inforce_api::{Change, Grant, ProblemKind, Timestamp, WriteRequest};
use inforce_archive::Writer;
use inforce_faults::Wipe;
use inforce_local::Process;
use inforce_protocol::Position;
use reqwest::Method;
use serde_json::{Value, json};

use crate::backups::{restore, seal_a_segment, strike_off_unknown_servers};
use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{BINARY, Cluster, Ran, Transcript, Worker, eventually, logged, reader, reply};

impl Cluster {
    /// Returns once the archiver has taken its first backup and has caught up.
    pub(crate) async fn archiver(&self) -> Process {
        let dir = self.dir().display().to_string();
        let argv = [BINARY, "archive", &dir, "--cluster", &dir].map(String::from);
        let archiver = Process::new(argv.into(), self.dir().join("archiver.log"));
        archiver.start().unwrap();
        self.wait_for_archive().await;
        archiver
    }

    /// Waits until a node's metrics say that the archive has all that was acknowledged by now.
    pub(crate) async fn wait_for_archive(&self) {
        self.write([reader("nobody").revoke()]).await;
        let acknowledged = tokio::time::Instant::now();
        // Entries are stamped to the millisecond.
        let has_caught_up = async || {
            let waited = acknowledged.elapsed().as_secs_f64() - 0.002;
            self.write([reader("nobody").revoke()]).await;
            self.metric("inforce_archive_lag_seconds").await.iter().any(|lag| *lag < waited)
                && !self.archive_files().is_empty()
        };
        eventually("the archive has caught up", has_caught_up).await;
    }

    /// The value on each running node that has one.
    pub(crate) async fn metric(&self, name: &str) -> Vec<f64> {
        let mut values = Vec::new();
        for node in 0..self.nodes().len() {
            let Ok(scrape) = self.http(node, Method::GET, "/metrics").send().await else {
                continue;
            };
            let scrape = scrape.text().await.unwrap();
            values.extend(
                scrape.lines().find_map(|it| it.strip_prefix(name)?.trim().parse::<f64>().ok()),
            );
        }
        values
    }

    pub(crate) fn archive_files(&self) -> Vec<PathBuf> {
        files(&self.dir().join("archive"), "log")
    }

    pub(crate) fn backups(&self) -> Vec<PathBuf> {
        files(self.dir(), "backup")
    }

    pub(crate) fn lose_every_disk(&self) {
        self.nodes().iter().for_each(|node| node.kill());
        self.nodes().iter().for_each(|node| node.wipe().and_then(|()| node.start()).unwrap());
    }

    /// Loses every disk, and restores from the backup at this index in `backups()`.
    pub(crate) async fn restore_from(&self, backup: usize, flags: &str) -> Ran {
        self.lose_every_disk();
        let file = self.backups()[backup].display().to_string();
        restore(self, 0..3, &format!("{file} {flags} --old-nodes-are-stopped")).run().await
    }

    /// Runs `events` while every server, and a private cache, is asked about each of `revoked`.
    async fn never_allows<T>(&self, revoked: &[Grant], events: impl Future<Output = T>) -> T {
        let mut workers: Vec<_> = (0..self.config().servers).map(|it| self.worker(it)).collect();
        workers.push(Worker::private(self, &self.server(0)));
        let done = Cell::new(false);
        let checks = async {
            while !done.get() {
                for (index, grant) in
                    (0..workers.len()).flat_map(|it| revoked.iter().map(move |grant| (it, grant)))
                {
                    assert_ne!(workers[index].check(grant).await, Allow, "{grant:?}");
                }
            }
            for worker in &mut workers {
                assert_eq!(worker.check_waiting(&revoked[0]).await, Deny);
            }
        };
        tokio::join!(async { (events.await, done.set(true)).0 }, checks).0
    }

    /// No server has the restored state, and so none can say why it refuses.
    async fn wait_until_held(&self) {
        let status = async || self.inforce("status").run().await.stdout;
        eventually("it is held", async || status().await.contains("held after a restore")).await;
        for server in 0..self.config().servers {
            let mut question = json!(reader("ana"));
            question["wait_ms"] = 500.into();
            assert_eq!(self.worker(server).ask(&question.to_string()).await["decision"], "refused");
        }
    }
}

fn files(dir: &Path, extension: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(dir).into_iter().flatten().map(|file| file.unwrap().path());
    let mut files: Vec<_> =
        files.filter(|it| it.extension().is_some_and(|it| it == extension)).collect();
    files.sort();
    files
}

#[tokio::test]
async fn the_restore_in_the_runbook_prints_what_it_shows_and_lets_nobody_back_in() {
    let cluster = Cluster::start(2).await;
    cluster.write(["ana", "bo", "cy"].map(|name| reader(name).grant())).await;
    let archiver = cluster.archiver().await;
    cluster.write([reader("ana").revoke()]).await;
    cluster.wait_for_archive().await;
    archiver.kill();
    // The runbook's operator repeats this one, which the archive has missed.
    cluster.inforce("suspend bo").run().await.succeeded();

    let runbook = include_str!("../../../../docs/runbook.md");
    let section = runbook.split("\n## ").find(|it| it.starts_with("A restore\n")).unwrap();
    let restoring = async {
        cluster.lose_every_disk();
        Transcript::of(section).replay(&mut cluster.shell()).await;
    };
    cluster.never_allows(&[reader("ana"), reader("bo")], restoring).await;
    assert_eq!(cluster.worker(0).check_waiting(&reader("cy")).await, Allow);
}

#[tokio::test]
async fn a_sealed_cluster_is_replayed_whole_and_a_failed_restore_keeps_what_it_replayed() {
    let cluster = Cluster::start(2).await;
    cluster.write([reader("ana").grant()]).await;
    cluster.inforce("admin appoint eve --operate --read").run().await.succeeded();
    let token = cluster.inforce("admin issue-token eve --expires 1d --json").run().await.json();
    let as_eve =
        |line| cluster.inforce(line).env("INFORCE_TOKEN", token["token"].as_str().unwrap());
    let archiver = cluster.archiver().await;

    // The archive outlasts the loss of the node that it reads from, and its own crash.
    cluster.nodes()[0].kill();
    let dismissal = WriteRequest::new(vec![reader("ana").revoke()]);
    let dismissed = cluster.client.write(&dismissal).await.unwrap();
    cluster.wait_for_archive().await;
    cluster.nodes()[0].start().unwrap();
    archiver.restart().unwrap();
    cluster.wait_for_node(0).await.unwrap();
    seal_a_segment(&cluster).await;
    let (user, _) = cluster.provider().create("Users", json!({"userName": "dee"})).await;
    let stolen = cluster.plan_server(&cluster.config().server).unwrap();
    cluster.inforce("cert revoke").arg(stolen.tls.join("cert.pem")).run().await.succeeded();
    as_eve("seal --for-good").run().await.ended(1, "root token");
    let unconfirmed = cluster.http(0, Method::POST, "/v1/seal").json(&json!({"confirm": "yes"}));
    assert_eq!(reply(unconfirmed).await.0, 400);
    cluster.inforce("admin dismiss eve").run().await.succeeded();
    let sealed = cluster.inforce("seal --for-good --json").run().await.json();
    let late = cluster.client.write_once(0, &WriteRequest::new(vec![reader("bo").grant()])).await;
    assert_eq!(late.unwrap_err().kind(), Some(ProblemKind::Unavailable));
    cluster.inforce("admin appoint fay --read --timeout 1s").run().await.ended(75, "");
    let deletion = cluster.http(0, Method::DELETE, &format!("/scim/v2/{user}"));
    assert_eq!(reply(deletion).await.0, 429, "the provider must try again later");
    let sealed_at = Position(sealed["position"].as_u64().unwrap());
    let trail = cluster.client.verify_audit(Some(sealed_at)).await.unwrap();
    let copy = cluster.dir().join("copy");
    let has_seal = async || {
        let last = cluster.archive_files().pop().unwrap();
        fs::create_dir_all(&copy).unwrap();
        fs::copy(&last, copy.join(last.file_name().unwrap())).unwrap();
        Writer::open(&copy).unwrap().end().is_some_and(|it| it.mark.position >= sealed_at)
    };
    eventually("the seal is archived", has_seal).await;
    archiver.stop().await;
    assert_eq!(cluster.backups().len(), 1, "there was no gap");

    let restoring = async {
        let restored = cluster.restore_from(0, "--replay --json").await;
        cluster.wait_until_held().await;
        cluster.inforce("release").run().await.succeeded();
        restored
    };
    let restored = cluster.never_allows(&[reader("ana")], restoring).await.json();
    assert_eq!((&restored["held"], &restored["gap"]), (&json!(true), &Value::Null));
    assert_eq!(restored["audit_volumes_missing"], 0);
    assert_eq!(cluster.client.verify_audit(Some(sealed_at)).await.unwrap(), trail);
    assert_eq!(cluster.client.write(&dismissal).await.unwrap().position, dismissed.position);
    as_eve("admin whoami").run().await.ended(1, "revoked");
    let (status, _) = reply(cluster.http(0, Method::GET, &format!("/scim/v2/{user}"))).await;
    assert_eq!(status, 200);
    let mut revoked = Worker::private(&cluster, &stolen);
    let question = json!({"subject": "ana", "action": "read", "resource": "x", "wait_ms": 2000});
    assert_eq!(revoked.ask(&question.to_string()).await["decision"], "refused");

    // The command cannot always tell whether a failure has left a cluster that needs the segments.
    let line = format!("{} --replay --old-nodes-are-stopped", cluster.backups()[0].display());
    let failed = restore(&cluster, 0..3, &line).env("TMPDIR", cluster.dir()).run().await;
    failed.ended(1, "still running");
    let kept = failed.stderr.split_whitespace().find(|it| it.contains("inforce-replayed-"));
    assert_ne!(files(Path::new(kept.unwrap().trim_end_matches('.')), "volume").len(), 0);
}

#[tokio::test]
async fn a_store_is_backed_up_and_replayed_with_its_models_blocks_and_expiries() {
    let cluster = Cluster::start(1).await;
    let tuples = [
        "user:* treats patient:1",
        "user:ana blocked patient:1",
        "user:bo treats patient:2 --expires 1d",
    ];
    cluster.hospital(&tuples).await;
    let archiver = cluster.archiver().await;
    cluster.inforce("store bind h member").run().await.succeeded();
    // Until then, the block below would be unverified.
    let is_copied =
        async || cluster.inforce("store list").run().await.succeeded().contains("follows");
    eventually("the memberships are copied", is_copied).await;
    for line in [
        "join cy group/firm",
        "grant group:firm#member blocked patient:1 --store h",
        "grant user:di treats patient:2 --expires 2d --store h",
    ] {
        cluster.inforce(line).run().await.succeeded();
    }
    let before = cluster.export_store().await;
    cluster
        .inforce("grant user:ed treats patient:2 --expires 3s --store h")
        .run()
        .await
        .succeeded();
    cluster.wait_for_archive().await;
    archiver.kill();
    cluster.restore_from(0, "--replay").await.succeeded();
    cluster.inforce("release").run().await.succeeded();
    eventually("the last tuple has expired", async || cluster.export_store().await == before).await;
    assert!(
        !cluster.reads("ana", 1).await
            && !cluster.reads("cy", 1).await
            && !cluster.reads("ed", 2).await
    );
    assert!(cluster.reads("bo", 2).await && cluster.reads("di", 1).await);
}

#[tokio::test]
async fn a_hold_outlasts_restarts_and_compaction_and_only_root_ends_it() {
    let compact_often = |config: &mut inforce_local::Config| {
        config.servers = 2;
        config.node_args = vec!["--snapshot-every=10".into()];
    };
    let cluster = Cluster::start_with(compact_often).await;
    cluster.write(["ana", "bo"].map(|name| reader(name).grant())).await;
    cluster.inforce("admin appoint eve --operate").run().await.succeeded();
    let token = cluster.inforce("admin issue-token eve --expires 1d --json").run().await.json();
    cluster.inforce("backup monday.backup").run().await.succeeded();
    cluster.write([reader("ana").revoke()]).await;

    let events = async {
        cluster.restore_from(0, "").await.ended(0, "Every server refuses checks");
        cluster.wait_until_held().await;
        for round in 0..30 {
            cluster.write([reader(round).grant()]).await;
        }
        cluster.nodes().iter().for_each(|node| node.kill());
        cluster.nodes().iter().for_each(|node| node.start().unwrap());
        cluster.server(1).restart().unwrap();
        cluster.write([reader("cy").grant()]).await;
        cluster.wait_for_node(0).await.unwrap();
        cluster.wait_until_held().await;
        cluster.inforce("status").run().await.ended(75, "held after a restore");
        let search = json!({
            "subject": {"type": "user"},
            "action": {"name": "read"},
            "resource": {"type": "ward", "id": "4"},
        });
        let searching = cluster.http(0, Method::POST, "/access/v1/search/subject").json(&search);
        assert_eq!(reply(searching).await.1["type"], "not_current");

        let release =
            cluster.inforce("release").env("INFORCE_TOKEN", token["token"].as_str().unwrap());
        release.run().await.ended(1, "root token");
        cluster.write([reader("ana").revoke()]).await;
        assert_eq!(cluster.worker(0).check(&reader("bo")).await, Refused);
        cluster.inforce("release").run().await.succeeded();
    };
    cluster.never_allows(&[reader("ana")], events).await;
    assert_eq!(cluster.worker(1).check_waiting(&reader("bo")).await, Allow);
    cluster.inforce("audit").run().await.ended(0, "restore (held)");
}

#[tokio::test]
async fn a_replay_to_a_chosen_time_holds_and_gives_what_it_left_out_in_a_form_that_applies() {
    let cluster = Cluster::start(1).await;
    cluster.write(["ana", "bo", "cy"].map(|name| reader(name).grant())).await;
    let archiver = cluster.archiver().await;
    cluster.write([reader("ana").revoke()]).await;
    let chosen = Timestamp::now();
    tokio::time::sleep(Duration::from_millis(20)).await;
    cluster.write([reader("bo").revoke(), reader("mistake").grant()]).await;
    cluster.inforce("admin appoint eve --read").run().await.succeeded();
    cluster.wait_for_archive().await;
    archiver.kill();

    let events = async {
        cluster.restore_from(0, "--replay --until 1h").await.ended(2, "use an earlier one");
        let flags = format!("--replay --until {chosen} --left-out later.jsonl");
        let ran = cluster.restore_from(0, &flags).await;
        ran.ended(0, "--until leaves out the rest");
        ran.ended(0, "appoint eve");
        ran.ended(0, "where the archive ends");
        let rows = ["bo,read,ward/4", "cy,read,ward/4"];
        assert_eq!(cluster.export().await, rows);
        cluster.wait_until_held().await;
        strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;
        let later = fs::read_to_string(cluster.dir().join("later.jsonl")).unwrap();
        let wanted: Vec<_> =
            later.lines().filter(|it| !it.contains("mistake") && !it.contains("nobody")).collect();
        assert_eq!(serde_json::from_str::<Change>(wanted[0]).unwrap(), reader("bo").revoke());
        cluster.inforce("apply -").feed(&wanted.join("\n")).await.succeeded();
        cluster.inforce("release").run().await.succeeded();
    };
    cluster.never_allows(&[reader("ana"), reader("bo")], events).await;
}

/// The procedure has no block for the test of the runbook to replay.
#[tokio::test]
async fn undoing_a_mistake_as_the_runbook_says_leaves_an_administrator_dismissed() {
    let runbook = include_str!("../../../../docs/runbook.md");
    let (_, steps) = runbook.split_once("### To undo a mistake").unwrap();
    let (steps, _) = steps.split_once("\n#").unwrap();
    let cluster = Cluster::start(0).await;
    let eve = cluster.appoint("eve", "--read").await;
    let archiver = cluster.archiver().await;
    let chosen = Timestamp::now();
    tokio::time::sleep(Duration::from_millis(20)).await;
    cluster.run_all(&["admin dismiss eve"]).await;
    cluster.wait_for_archive().await;
    archiver.kill();

    let flags = steps.split('`').find(|it| it.contains("--left-out")).unwrap();
    let flags = flags.replace("2030-01-31T16:00:00Z", &chosen.to_string());
    let printed = cluster.restore_from(0, &flags).await.succeeded();
    let list = "`apply` cannot repeat";
    assert!(steps.contains(list), "no step repeats the requests that `restore` lists");
    assert!(printed.split_once(list).unwrap().1.contains("dismiss eve"), "{printed}");
    cluster.run_all(&["admin dismiss eve", "release"]).await;
    assert_eq!(cluster.status_for(&eve, Method::GET, "/v1/export").await, 401);
}

#[tokio::test]
async fn the_archive_of_an_idle_cluster_goes_on_without_a_gap_or_another_backup() {
    let cluster = Cluster::start(0).await;
    let _archiver = cluster.archiver().await;
    for _ in 0..2 {
        let idle_since = tokio::time::Instant::now();
        let has_a_later_entry = async || {
            // An entry that was on its way when the writes ended must not count.
            let idle = idle_since.elapsed().as_secs_f64() - 1.0;
            assert_eq!(cluster.backups().len(), 1);
            cluster.metric("inforce_archive_lag_seconds").await.iter().any(|lag| *lag < idle)
        };
        eventually("the archive has a later entry", has_a_later_entry).await;
    }
    assert_eq!(cluster.metric("inforce_archive_gaps_total").await.iter().sum::<f64>(), 0.0);
}

#[tokio::test]
async fn a_gap_is_reported_and_closed_by_a_new_backup_and_no_replay_passes_a_gap_or_damage() {
    let cluster =
        Cluster::start_with(|it| it.node_args = vec!["--snapshot-every=100".into()]).await;
    cluster.write(["ana", "bo"].map(|name| reader(name).grant())).await;
    let archiver = cluster.archiver().await;
    archiver.kill();
    cluster.write([reader("ana").revoke()]).await;
    for _ in 0..250 {
        cluster.write([reader("nobody").revoke()]).await;
    }
    archiver.start().unwrap();
    cluster.wait_for_archive().await;
    cluster.write([reader("bo").revoke()]).await;
    cluster.wait_for_archive().await;
    logged(&archiver, "THE ARCHIVE HAS A GAP").await;
    archiver.kill();
    assert!(cluster.metric("inforce_archive_gaps_total").await.iter().sum::<f64>() >= 1.0);

    let newest = cluster.backups().len() - 1;
    let file = cluster.archive_files().pop().unwrap();
    let restores = async |backup, why: &str, rows: &[&str]| {
        let restored = cluster.restore_from(backup, "--replay --json").await.json();
        assert!(
            restored["held"] == true && restored["gap"].as_str().unwrap().contains(why),
            "{restored}"
        );
        assert_eq!(cluster.export().await, rows);
    };
    restores(0, "has a gap", &["ana,read,ward/4", "bo,read,ward/4"]).await;
    restores(newest, "no seal", &[]).await;
    let mut bytes = fs::read(&file).unwrap();
    let revocation = bytes.windows(3).position(|it| it == b"\x02bo").unwrap();
    bytes[revocation + 1] = b'c';
    fs::write(&file, bytes).unwrap();
    restores(newest, "torn or altered", &["bo,read,ward/4"]).await;
}

#[tokio::test]
async fn the_archiver_finds_damage_and_bridges_it_before_a_restore_needs_that_file() {
    let cluster = Cluster::start(0).await;
    cluster.write(["ana", "bo"].map(|name| reader(name).grant())).await;
    let archiver = cluster.archiver().await;
    cluster.write([reader("bo").revoke()]).await;
    cluster.wait_for_archive().await;
    // A start reads the last file in any case.
    archiver.restart().unwrap();
    eventually("there is a second file", async || cluster.archive_files().len() > 1).await;
    archiver.kill();
    assert_eq!(cluster.backups().len(), 1);
    let file = &cluster.archive_files()[0];
    let mut bytes = fs::read(file).unwrap();
    let revocation = bytes.windows(3).position(|it| it == b"\x02bo").unwrap();
    bytes[revocation + 1] = b'c';
    fs::write(file, bytes).unwrap();

    archiver.start().unwrap();
    logged(&archiver, "THE ARCHIVE IS DAMAGED").await;
    let alerts = async || cluster.metric("inforce_archive_gaps_total").await.iter().sum::<f64>();
    eventually("it is bridged", async || cluster.backups().len() == 2 && alerts().await >= 1.0)
        .await;
    cluster.write([reader("ana").revoke()]).await;
    cluster.wait_for_archive().await;
    archiver.kill();
    cluster.restore_from(1, "--replay").await.ended(0, "the archive ends there, with no seal");
    assert!(cluster.export().await.is_empty());
}

#[tokio::test]
async fn the_archiver_bridges_damage_in_the_file_that_it_is_writing() {
    let cluster = Cluster::start(0).await;
    cluster.write([reader("ana").grant()]).await;
    let archiver = cluster.archiver().await;
    let file = fs::File::options().write(true).open(&cluster.archive_files()[0]).unwrap();
    file.write_all_at(b"within the first record", 60).unwrap();

    let bridged = async {
        while cluster.backups().len() < 2 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    // The archiver rests twenty times as long as its last reading took, however busy the disk was.
    tokio::time::timeout(Duration::from_mins(10), bridged).await.unwrap();
    logged(&archiver, "THE ARCHIVE IS DAMAGED").await;
    cluster.write([reader("ana").revoke()]).await;
    cluster.wait_for_archive().await;
    archiver.kill();
    cluster.restore_from(1, "--replay").await.ended(0, "the archive ends there, with no seal");
    assert!(cluster.export().await.is_empty());
}

#[tokio::test]
async fn a_file_of_left_out_changes_that_spans_a_gap_or_damage_is_called_incomplete() {
    let cluster =
        Cluster::start_with(|it| it.node_args = vec!["--snapshot-every=100".into()]).await;
    let archiver = cluster.archiver().await;
    let chosen = Timestamp::now();
    tokio::time::sleep(Duration::from_millis(20)).await;
    cluster.write([reader("bo").revoke()]).await;
    cluster.wait_for_archive().await;
    archiver.kill();
    for _ in 0..250 {
        cluster.write([reader("nobody").revoke()]).await;
    }
    archiver.start().unwrap();
    eventually("the archive goes on after the gap", async || cluster.archive_files().len() > 1)
        .await;
    cluster.write([reader("fired").revoke()]).await;
    cluster.wait_for_archive().await;
    archiver.kill();

    let flags = format!("--replay --until {chosen} --left-out later.jsonl");
    let ran = cluster.restore_from(0, &flags).await;
    ran.ended(0, "INCOMPLETE: later.jsonl lacks the following");
    ran.ended(0, "the archive has a gap");
    let later = fs::read_to_string(cluster.dir().join("later.jsonl")).unwrap();
    assert!(later.contains("\"bo\"") && later.contains("fired"), "{later}");

    let file = &cluster.archive_files()[0];
    let mut bytes = fs::read(file).unwrap();
    let revocation = bytes.windows(3).rposition(|it| it == b"\x02bo").unwrap();
    bytes[revocation + 1] = b'c';
    fs::write(file, bytes).unwrap();
    let restored = cluster.restore_from(0, &format!("{flags} --json")).await.json();
    let why = restored["left_out_missing"][0]["why"].as_str();
    assert!(why.is_some_and(|why| why.contains("torn or altered")), "{restored}");
}

#[tokio::test]
async fn a_node_that_is_replaying_its_log_does_not_say_that_the_log_is_gone() {
    let cluster = Cluster::start(0).await;
    for batch in 0..10 {
        cluster.write((0..20_000).map(|nth| reader(format!("{batch}/{nth}")).grant())).await;
    }
    cluster.wait_for_node(0).await.unwrap();
    cluster.nodes()[0].kill();
    cluster.nodes()[0].start().unwrap();
    eventually("it gives its log", async || {
        let path = "/v1/log?after=3&unix_ms=0&after_gap=false";
        let reply = cluster.http(0, reqwest::Method::GET, path).send().await;
        let status = reply.map(|it| it.status().as_u16()).ok();
        assert_ne!(status, Some(410));
        status == Some(200)
    })
    .await;
}

/// It counts batches and not seconds, so a busy machine only makes it try again.
#[tokio::test]
async fn a_lock_out_passes_the_many_who_wait_for_a_long_entry() {
    const FETCHERS: usize = 200;
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
    })
    .await;
    let grants = (0..30_000).map(|nth| reader(format!("{nth:0200}")).grant());
    // The request is staged, so what is long to fetch is its pieces.
    let after = cluster.write([]).await.position;
    cluster.write(grants).await;
    let path = format!("/v1/log?after={after}&unix_ms=0&after_gap=false");
    let fetched = Cell::new(0);
    let fetch = async |_| {
        loop {
            let reply = cluster.http(0, Method::GET, &path).send().await;
            fetched.set(fetched.get() + usize::from(reply.is_ok()));
        }
    };
    let lock_out = async {
        eventually("all are fetching", async || fetched.get() >= FETCHERS).await;
        eventually("10 lock-outs in a row pass most of them", async || {
            let mut most = 0;
            for _ in 0..10 {
                let before = fetched.get();
                cluster.write([Change::Suspend { subject: "ana".parse().unwrap() }]).await;
                most = most.max(fetched.get() - before);
            }
            most < FETCHERS / 4
        })
        .await;
    };
    tokio::select! {
        _ = futures_util::future::join_all((0..FETCHERS).map(fetch)) => unreachable!(),
        () = lock_out => {}
    }
}

#[tokio::test]
async fn every_restore_from_a_seal_is_held() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("ana").grant()]).await;
    cluster.inforce("seal --for-good").run().await.succeeded();
    cluster.inforce("backup sealed.backup").run().await.succeeded();
    fs::create_dir(cluster.dir().join("archive")).unwrap();
    for _ in 0..2 {
        cluster.restore_from(0, "--replay").await.ended(0, "The old cluster was sealed");
        cluster.wait_until_held().await;
        cluster.inforce("release").run().await.succeeded();
        cluster.write([reader("ana").revoke()]).await;
    }
}

#[tokio::test]
async fn the_nodes_metrics_say_when_the_newest_backup_was_written() {
    let cluster = Cluster::start(0).await;
    let _archiver = cluster.archiver().await;
    let reports_after = async |time: Timestamp| {
        let written = cluster.metric("inforce_backup_timestamp_seconds").await;
        written.iter().any(|&seconds| seconds > time.as_second() as f64)
    };
    assert!(reports_after(Timestamp::UNIX_EPOCH).await, "the archiver takes a backup first");
    let later = Timestamp::now() + Duration::from_secs(3_600);
    assert!(!reports_after(later).await);
    let backup = fs::File::create(cluster.dir().join("hourly.backup")).unwrap();
    backup.set_modified(SystemTime::now() + Duration::from_secs(3_601)).unwrap();
    eventually("the next backup is reported", async || reports_after(later).await).await;
}

//! The audit trail tells who did what, outlives the log and any minority of disks, and has no gaps.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use axum::{Json, Router};
use inforce_api::{AuditEntry, AuditQuery, ProblemKind, RequestId, Timestamp, WriteRequest};
use inforce_faults::Wipe;
use inforce_local::Node;
use inforce_protocol::Position;
use reqwest::Method;
use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, TIMEOUT, eventually, inforce, reader};

impl Cluster {
    async fn compacting() -> Self {
        let flags = ["--snapshot-every", "10"].map(String::from).into();
        Self::start_with(|config| config.node_args = flags).await
    }

    async fn audit(&self, flags: &str) -> Vec<Value> {
        let lines = self.inforce(&format!("audit {flags} --json")).run().await.succeeded();
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub(crate) async fn run_all(&self, lines: &[&str]) {
        for line in lines {
            let ran = self.inforce(line).run().await;
            // No receipt verifies a role that loses its actions.
            let empties_role = line.starts_with("define-role") && line.split(' ').count() == 2;
            _ = if empties_role { ran.unverified() } else { ran.succeeded() };
        }
    }

    /// Writes enough to seal a segment, and then for the log to be compacted past it.
    async fn seal_a_segment(&self) -> u64 {
        let sealing =
            self.write((0..9_000).map(|subject| reader(format!("{subject:01000}")).revoke())).await;
        for subject in 0..60 {
            self.write([reader(subject).revoke()]).await;
        }
        sealing.position.0
    }

    /// Another node can then get the first segment neither from those two, nor from the log.
    async fn hang_the_segments_of_two_nodes(&self, sealed: u64) {
        for (index, node) in self.nodes()[..2].iter().enumerate() {
            eventually("a segment is sealed", async || !files(node, "volume").is_empty()).await;
            let start = &format!("/v1/log?after={sealed}&unix_ms=0&after_gap=false");
            eventually("the new node cannot make it from the log", async || {
                self.http(index, Method::GET, start).send().await.unwrap().status() == 410
            })
            .await;
            // Opening a pipe that has no writer hangs, like a disk.
            let pipe = node.data.with_extension("pipe");
            mkfifoat(CWD, &pipe, Mode::RUSR).unwrap();
            fs::rename(pipe, &files(node, "volume")[0]).unwrap();
        }
    }

    /// A node's whole trail, newest first, once it says when the last entry was in force.
    async fn last_stamped(&self, node: usize) -> Vec<AuditEntry> {
        let client = self.client.only(node);
        let all = AuditQuery::default();
        let trail = async || client.audit(&all).await.unwrap().entries;
        eventually("the last entry has both times", async || {
            trail().await[0].in_force_by.is_some()
        })
        .await;
        trail().await
    }

    async fn verified(&self) -> bool {
        self.inforce("audit verify").run().await.code == Some(0)
    }
}

fn files(node: &Node, extension: &str) -> Vec<PathBuf> {
    let files =
        fs::read_dir(node.data.join("audit")).into_iter().flatten().map(|it| it.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|it| it == extension)).collect()
}

/// A time that is after every entry so far, and before every later one.
async fn moment() -> Timestamp {
    sleep(Duration::from_millis(2)).await;
    let now = Timestamp::now();
    sleep(Duration::from_millis(2)).await;
    now
}

#[tokio::test]
async fn an_entry_says_who_when_why_and_what_really_changed() {
    let cluster = Cluster::start(1).await;
    let token = cluster.appoint("maria", "--change").await;
    cluster.run_all(&["grant ana read ward/4", "join ana nurses", "grant bo read ward/5"]).await;
    let before = moment().await;
    let offboard = || {
        cluster.inforce("revoke-all ana --reason left --id 7 --json").env("INFORCE_TOKEN", &token)
    };
    // Maria may not read, and so gets no receipt.
    let reply: serde_json::Value =
        serde_json::from_str(&offboard().run().await.unverified()).unwrap();
    offboard().run().await.unverified();

    cluster.last_stamped(0).await;
    let [entry] = cluster.audit("--actor maria").await.try_into().unwrap();
    assert_eq!(
        [&entry["position"], &entry["id"], &entry["reason"]],
        [&reply["position"], &json!("7"), &json!("left")]
    );
    assert_eq!(entry["changes"], json!([{"op": "revoke_all", "subject": "ana"}]));
    let removed = json!([
        {"added": false, "fact": "grant", "names": ["ana", "read", "ward/4"]},
        {"added": false, "fact": "membership", "names": ["ana", "nurses"]},
    ]);
    assert_eq!(entry["effects"], removed);
    let time = |field: &str| entry[field].as_str().unwrap().parse::<Timestamp>().unwrap();
    assert!(before < time("time") && time("time") <= time("in_force_by"));

    let filters = [
        ("--subject ana".to_owned(), 3),
        ("--subject nurses".to_owned(), 2),
        ("--subject maria".to_owned(), 2),
        ("--resource ward/4".to_owned(), 2),
        ("--subject bo --resource ward/4".to_owned(), 0),
        (format!("--subject ana --since {before}"), 1),
        (format!("--subject ana --until {before}"), 2),
        ("--limit 4".to_owned(), 4),
    ];
    for (flags, entries) in filters {
        assert_eq!(cluster.audit(&flags).await.len(), entries, "{flags}");
    }
    cluster.inforce("audit").run().await.ended(0, "removed membership ana nurses");
}

#[tokio::test]
async fn a_lone_revocation_keeps_the_time_when_it_came_into_force() {
    let cluster = Cluster::start(1).await;
    let committed = async || cluster.client.only(0).status().await.unwrap().committed;
    let revoked = cluster.write([reader("ana").revoke()]).await.position;
    eventually("the log has an in-force stamp", async || committed().await > revoked).await;
    let logged_by = moment().await;

    // Time enough for several more, if an in-force stamp called for another.
    sleep(Duration::from_secs(1)).await;
    let idle = committed().await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(committed().await, idle);

    // No node may need its memory, and neither reads nor the next request may move the time.
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.start().unwrap());
    let entry = cluster.last_stamped(0).await.remove(0);
    assert_eq!(entry.position, revoked);
    assert!((entry.time..logged_by).contains(&entry.in_force_by.unwrap()), "{entry:?}");
    cluster.write([reader("bo").revoke()]).await;
    for node in 0..3 {
        assert_eq!(cluster.last_stamped(node).await[1], entry);
    }
    assert!(cluster.verified().await);
}

#[tokio::test]
async fn a_hostile_name_or_reason_commands_neither_a_terminal_nor_a_spreadsheet() {
    let cluster = Cluster::start(0).await;
    cluster.inforce("grant \u{1b}[2J read ward/4 --reason =1+1").run().await.succeeded();
    let shown = cluster.inforce("audit").run().await.succeeded();
    assert!(shown.contains(r#"grant "\u{1b}[2J" read"#), "{shown}");
    let exported = cluster.inforce("audit export").run().await.succeeded();
    assert!(
        exported.starts_with("position,") && exported.contains(",'=1+1,applied,"),
        "{exported}"
    );
}

#[tokio::test]
async fn the_trail_tells_who_could_open_a_chart_at_any_time_and_why() {
    let cluster = Cluster::compacting().await;
    let story: [(&[&str], &str); 6] = [
        (&["define-role carer read", "set-parent chart/1 ward/4", "join ana nurses"], "no grant"),
        (&["grant nurses carer ward/4"], "by the grant nurses carer ward/4"),
        (&["join nurses agency", "suspend agency"], "agency is suspended"),
        (&["resume agency", "grant nurses carer ward/4"], "ana is in nurses"),
        (&["revoke-all ana", "define-role carer"], "no grant"),
        (&["grant ana read chart/1 --expires 5s"], "by the grant ana read chart/1"),
    ];
    let mut answers = vec![(moment().await, "no grant")];
    for (lines, answer) in story {
        cluster.run_all(lines).await;
        answers.push((moment().await, answer));
    }
    eventually("the grant expires", async || !cluster.audit("--actor inforce").await.is_empty())
        .await;
    answers.push((moment().await, "no grant"));
    cluster.seal_a_segment().await;
    for (at, answer) in answers {
        cluster
            .inforce(&format!("audit explain ana read chart/1 --at {at}"))
            .run()
            .await
            .ended(0, answer);
    }
}

#[tokio::test]
async fn the_trail_outlives_compaction_and_the_loss_of_every_disk_in_turn() {
    let cluster = Cluster::compacting().await;
    cluster.run_all(&["grant ana read ward/4 --reason first"]).await;
    cluster.seal_a_segment().await;
    let anchor = cluster.inforce("audit verify --json").run().await.json()["anchor"].take();
    for (index, node) in cluster.nodes().iter().enumerate() {
        node.kill();
        node.wipe().unwrap();
        cluster.seal_a_segment().await;
        node.start().unwrap();
        cluster.wait_for_node(index).await.unwrap();
        eventually("the node has fetched its segments", async || cluster.verified().await).await;
    }
    let [first] = cluster.audit("--subject ana").await.try_into().unwrap();
    assert_eq!(first["reason"], "first");
    let anchor = anchor.as_str().unwrap();
    cluster
        .inforce(&format!("audit verify --anchor {anchor}"))
        .run()
        .await
        .ended(0, "intact on 3 nodes");
    cluster.inforce(&format!("audit verify --anchor {anchor}0")).run().await.ended(1, "rewritten");
}

#[tokio::test]
async fn a_node_is_not_replaced_by_one_that_still_lacks_a_segment() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 2;
        config.spare_nodes = 1;
        config.servers = 0;
        config.node_args = vec!["--snapshot-every=10".into()];
    })
    .await;
    let sealed = cluster.seal_a_segment().await;
    let [old, _, new] = cluster.nodes() else { unreachable!() };
    cluster.hang_the_segments_of_two_nodes(sealed).await;

    new.start().unwrap();
    let replace = format!("roster replace {} {} --wait-up-to 1s", old.name, new.address);
    eventually("only the trail is missing", async || {
        let ran = cluster.inforce(&replace).run().await;
        assert_ne!(ran.code, Some(0), "no majority has the trail");
        ["to fetch the audit trail", "to get audit segments"]
            .iter()
            .any(|it| ran.stderr.contains(it))
    })
    .await;
}

/// Exit code 1 would tell an auditor that the trail has been tampered with.
#[tokio::test]
async fn verify_says_to_try_again_while_a_node_that_was_away_fetches_its_segments() {
    let cluster = Cluster::compacting().await;
    let away = &cluster.nodes()[2];
    away.kill();
    let sealed = cluster.seal_a_segment().await;
    cluster.hang_the_segments_of_two_nodes(sealed).await;
    away.start().unwrap();
    cluster.wait_for_node(2).await.unwrap();
    let verify = format!("audit verify --timeout 1s --url {}", away.url);
    eventually("it gives the reason", async || {
        let ran = cluster.inforce(&verify).run().await;
        assert_eq!(ran.code, Some(75), "{}", ran.stderr);
        ran.stderr.contains("still fetching")
    })
    .await;
}

#[tokio::test]
async fn an_altered_segment_is_reported_kept_as_evidence_and_replaced() {
    let cluster = Cluster::compacting().await;
    cluster.seal_a_segment().await;
    assert!(cluster.verified().await);
    let node = &cluster.nodes()[1];
    let segment = files(node, "volume").pop().unwrap();
    let whole = fs::read(&segment).unwrap();
    // One byte of the filter, and then one of the records.
    for place in [20, whole.len() - 20] {
        let mut altered = whole.clone();
        altered[place] ^= 1;
        fs::write(&segment, &altered).unwrap();
        cluster.inforce("audit verify").run().await.ended(1, "altered");
        eventually("the segment is back", async || cluster.verified().await).await;
        assert!(fs::read(&segment).unwrap() == whole);
        assert!(fs::read(segment.with_extension("altered")).unwrap() == altered);
    }
}

/// Were it found only when somebody asks for it, the good copies might be gone by then.
#[tokio::test]
async fn a_segment_that_was_damaged_while_its_node_was_down_is_replaced_unasked() {
    let cluster = Cluster::compacting().await;
    cluster.seal_a_segment().await;
    assert!(cluster.verified().await);
    let node = &cluster.nodes()[1];
    node.kill();
    let segment = files(node, "volume").pop().unwrap();
    let whole = fs::read(&segment).unwrap();
    fs::write(&segment, &whole[..whole.len() / 2]).unwrap();
    node.start().unwrap();
    eventually("the segment is whole", async || fs::read(&segment).is_ok_and(|it| it == whole))
        .await;
}

#[tokio::test]
async fn trimming_deletes_old_segments_and_then_no_question_about_them_is_guessed_at() {
    let flags = ["--snapshot-every", "10", "--audit-min-retention", "0s"].map(String::from).into();
    let cluster = Cluster::start_with(|config| config.node_args = flags).await;
    let long_ago = moment().await;
    cluster.run_all(&["grant ana read ward/4"]).await;
    cluster.seal_a_segment().await;
    let before = moment().await;
    cluster.inforce("audit trim --before 2999-01-01T00:00:00Z").run().await.ended(2, "future");
    let before_the_refusal = format!("audit trim --before {before}");
    cluster.run_all(&[&before_the_refusal, "revoke ana read ward/4"]).await;

    assert!(cluster.verified().await);
    cluster.inforce("audit verify").run().await.ended(0, "has been trimmed away");
    assert!(cluster.nodes().iter().all(|node| files(node, "volume").is_empty()));
    assert_eq!(cluster.audit("--subject ana").await.len(), 1);
    let explain =
        async |at| cluster.inforce(&format!("audit explain ana read ward/4 --at {at}")).run().await;
    explain(before).await.ended(0, "allowed");
    explain(long_ago).await.ended(1, "trimmed");
    cluster.inforce("watch --after 0").run().await.ended(1, "trimmed");
}

#[tokio::test]
async fn a_watch_sees_each_change_once_and_in_order_while_nodes_die_and_freeze() {
    let cluster = Cluster::compacting().await;
    let mut written = vec![cluster.write([reader("first").grant()]).await.position];
    cluster.seal_a_segment().await;
    let history = AuditQuery {
        oldest_first: true,
        after: Some(written[0]),
        changes_each: Some(0),
        ..AuditQuery::default()
    };
    written
        .extend(cluster.client.audit(&history).await.unwrap().entries.iter().map(|it| it.position));
    assert_eq!(written.len(), 62);

    let mut watch = cluster.inforce("watch --after 0 --json").spawn();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut seen = Vec::new();
    for (round, node) in cluster.nodes().iter().enumerate() {
        for subject in 0..40 {
            if subject == 20 {
                if round == 1 { node.freeze() } else { node.kill() }
            }
            written.push(cluster.write([reader(subject).grant()]).await.position);
        }
        while seen.len() < written.len() {
            let line = timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
            seen.push(Position(
                serde_json::from_str::<Value>(&line).unwrap()["position"].as_u64().unwrap(),
            ));
        }
        assert_eq!(seen, written);
        if round == 1 {
            node.thaw()
        } else {
            node.start().unwrap()
        }
        cluster.wait_for_node(round).await.unwrap();
    }
}

#[tokio::test]
async fn a_watch_shows_only_what_applied_and_ends_with_its_watchers_dismissal() {
    let cluster = Cluster::start(0).await;
    let auditor = cluster.client_with(&cluster.appoint("auditor", "--read").await);
    let mut watch = auditor.watch(None).await.unwrap();
    let request = WriteRequest::new(vec![reader("ana").grant()]);
    let conflict = WriteRequest { changes: vec![reader("bo").grant()], ..request.clone() };
    let first = cluster.client.write(&request).await.unwrap();
    cluster.client.write(&request).await.unwrap();
    cluster.client.write(&conflict).await.unwrap_err();
    let second = cluster.write([reader("cy").grant()]).await;
    assert_eq!(watch.next().await.unwrap().position, first.position);
    assert_eq!(watch.next().await.unwrap().position, second.position);

    cluster.run_all(&["admin appoint eve --change", "admin dismiss eve"]).await;
    for action in ["appoint", "dismiss"] {
        let shown = json!(watch.next().await.unwrap().administration);
        assert_eq!(shown["rights"][action]["name"], "eve");
    }

    cluster.run_all(&["admin dismiss auditor", "grant secret read ward/4"]).await;
    assert_eq!(watch.next().await.unwrap_err().kind(), Some(ProblemKind::Unauthenticated));
    cluster.inforce("watch --after 99999").run().await.ended(2, "another cluster");
}

#[tokio::test]
async fn a_backup_and_a_change_of_roster_are_recorded_with_their_actor() {
    let cluster = Cluster::start_with(|config| config.spare_nodes = 1).await;
    let newcomer = &cluster.nodes()[3];
    newcomer.start().unwrap();
    let appoint = ["admin appoint omar --read --operate", "admin issue-token omar --out omar"];
    cluster.run_all(&appoint).await;
    let replace = format!("roster replace node-1 {} --token-file omar", newcomer.address);
    cluster.run_all(&["backup monday --token-file omar", &replace]).await;

    let trail = cluster.audit("--actor omar").await;
    let (backup, changes) = trail.split_last().unwrap();
    assert_eq!(backup["administration"], json!({"backup": {}}));
    let change = json!({"roster": {"add": newcomer.address, "remove": "node-1", "force": false}});
    assert!(!changes.is_empty() && changes.iter().all(|entry| entry["administration"] == change));
    let in_words = format!("roster add {} remove node-1", newcomer.address);
    cluster.inforce("audit --actor omar").run().await.ended(0, &in_words);

    cluster.run_all(&[&replace]).await;
    assert_eq!(cluster.audit("--actor omar").await.len(), trail.len(), "nothing was left to do");
}

#[tokio::test]
async fn clients_that_do_not_read_hold_only_a_few_segments_and_keep_no_export_out() {
    let cluster = Cluster::start(0).await;
    // Too long for the sockets' buffers, even compressed.
    let noise = || String::from_iter((0..25).map(|_| RequestId::random().to_string()));
    cluster.write((0..40_000).map(|_| reader(noise()).revoke())).await;
    let spine = cluster.client.audit_segments().await.unwrap().spines.remove(0);
    let token = cluster.appoint("auditor", "--read").await;
    assert_eq!(cluster.status_for(&token, Method::GET, "/v1/whoami").await, 200);
    let url = format!("{}/v1/audit/volume", cluster.nodes()[0].url);
    let mut unread = Vec::new();
    let refusal = loop {
        let request = crate::harness::http(Method::GET, url.clone()).bearer_auth(&token);
        let reply = request.query(&[("spine", &spine)]).send().await.unwrap();
        if !reply.status().is_success() {
            break reply;
        }
        unread.push(reply);
        assert!(unread.iter().map(|it| it.content_length().unwrap()).sum::<u64>() <= 384 << 20);
    };
    assert!(refusal.status() == 429 && unread.len() >= 4);
    assert_eq!(cluster.http(0, Method::GET, "/v1/export").send().await.unwrap().status(), 200);
}

#[tokio::test]
async fn watchers_pay_for_the_large_pages_that_they_have_not_read() {
    let cluster = Cluster::start(0).await;
    let large = cluster.write(vec![reader("x".repeat(1_000)).revoke(); 40_000]).await;
    let path = format!("/v1/watch?after={}", large.position.previous());
    let mut unread = Vec::new();
    loop {
        let watch = cluster.http(0, Method::GET, &path).send().await.unwrap();
        if watch.status() == 429 {
            break;
        }
        unread.push(watch.error_for_status().unwrap());
        assert!(unread.len() < 20, "pages of 40 MB are held for nothing");
    }
    let mut first = unread.swap_remove(0);
    drop(unread);
    while !first.chunk().await.unwrap().unwrap().contains(&b'\n') {}
}

/// A pipe in the place of a segment keeps each page that needs it from being finished.
#[tokio::test]
async fn only_two_pages_of_watches_are_built_at_once_and_no_search_waits_for_them() {
    let cluster = Cluster::compacting().await;
    cluster.seal_a_segment().await;
    assert!(cluster.verified().await);
    let pipe = cluster.dir().join("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    fs::rename(pipe, files(&cluster.nodes()[0], "volume").iter().min().unwrap()).unwrap();

    let watch = || cluster.http(0, Method::GET, "/v1/watch?after=0").timeout(TIMEOUT).send();
    let mut watches = tokio::task::JoinSet::from_iter([watch(), watch(), watch()]);
    assert_eq!(watches.join_next().await.unwrap().unwrap().unwrap().status(), 429);
    let newest = cluster.http(0, Method::GET, "/v1/audit?limit=1").send().await.unwrap();
    assert_eq!(newest.status(), 200);
}

/// The audit crate's tests show that a node whose first segments were removed replies like this.
#[tokio::test]
async fn verify_fails_if_the_trail_of_any_node_starts_late_and_no_trim_accounts_for_that() {
    let node = async |trimmed_through: u64, shows_trim: bool| {
        let found = json!({
            "entries": 1, "trimmed_through": trimmed_through, "shows_trim": shows_trim,
            "position": 9, "hash": "00", "faults": [],
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, Router::new().fallback(Json(found))).into_future());
        url
    };
    let whole = node(0, false).await;
    let trimmed = node(4, true).await;
    let cut = node(4, false).await;
    let verify = |urls: [&str; 2]| {
        let line = format!("audit verify --url {}", urls.join(","));
        inforce(&line).env("INFORCE_TOKEN", "a-token-that-nobody-reads").run()
    };
    verify([&whole, &trimmed]).await.ended(0, "intact on 2 nodes");
    verify([&whole, &cut]).await.ended(1, "no trim accounts for that");
    verify([&cut, &cut]).await.ended(1, "no trim accounts for that");
}

#[tokio::test]
async fn the_archiver_saves_the_audit_segments_that_a_stopped_backup_has_left_out() {
    let cluster = Cluster::start(0).await;
    let archiver = cluster.archiver().await;
    crate::backups::seal_a_segment(&cluster).await;
    cluster.wait_for_archive().await;
    archiver.stop().await;
    cluster.inforce("backup monday.backup").run().await.ended(0, "1 audit segment");
    // Just this is left of a backup that is stopped once its file has appeared.
    let dir = cluster.dir().join("audit-volumes");
    let mut files = fs::read_dir(&dir).unwrap().map(|it| it.unwrap().path());
    let segment = files.find(|it| it.extension().is_some_and(|it| it == "volume")).unwrap();
    let whole = fs::read(&segment).unwrap();
    fs::remove_dir_all(&dir).unwrap();

    archiver.start().unwrap();
    eventually("it is saved", async || fs::read(&segment).is_ok_and(|it| it == whole)).await;
}

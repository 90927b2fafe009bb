//! `inforce import` and `inforce export`.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use axum::routing::get;
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use inforce_api::{
    Grant, GrantsReader, GrantsWriter, ORIGIN_HEADER, Problem, ProblemKind, Timestamp, WriteReply,
};
use inforce_protocol::{Origin, Position, Token};
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::process::Child;
use tokio::sync::mpsc::Sender;

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, Inforce, Ran, eventually, inforce, reader};

fn file(grants: impl IntoIterator<Item = Grant>) -> String {
    let mut file = GrantsWriter::new(Vec::new());
    for Grant { subject, action, resource } in grants {
        file.write(&subject, &action, &resource).unwrap();
    }
    String::from_utf8(file.finish().unwrap()).unwrap()
}

#[tokio::test]
async fn what_is_imported_is_in_force_and_is_exported_byte_for_byte() {
    let cluster = Cluster::start(1).await;
    let awkward = ["a,b", "say \"ah\"", "two\r\nlines", " padded ", "Zoë", "Zoe\u{308}", "#1"];
    let mut grants: Vec<_> = (0..120_000).map(reader).chain(awkward.map(reader)).collect();
    let imported = cluster.inforce("import - --json").feed(&file(grants.clone())).await.json();
    assert_eq!(imported["grants"], grants.len());
    let mut worker = cluster.worker(0);
    for grant in grants.iter().rev().take(100) {
        assert_eq!(worker.check(grant).await, Allow);
    }
    assert_eq!(worker.check(&reader("padded")).await, Deny);

    cluster.inforce("export --out out.csv").run().await.ended(0, "position");
    let exported = fs::File::open(cluster.dir().join("out.csv")).unwrap();
    let mut exported: Vec<_> = GrantsReader::new(exported).unwrap().map(Result::unwrap).collect();
    exported.sort();
    grants.sort();
    assert!(exported == grants);
}

#[tokio::test]
async fn a_bad_row_is_named_by_its_line_and_nothing_is_imported() {
    let cluster = Cluster::start(0).await;
    let good = file((0..60_000).map(reader));
    let cases = [
        (good.clone() + "ana,read\n", "line 60002"),
        (good + "ana,,ward/4\n", "line 60002: action"),
        ("who,what,where\n".to_owned(), "line 1"),
    ];
    for (text, words) in cases {
        fs::write(cluster.dir().join("in.csv"), text).unwrap();
        cluster.inforce("import in.csv").run().await.ended(2, words);
    }
    cluster.inforce("import absent.csv").run().await.ended(2, "absent.csv");
    assert!(cluster.export().await.is_empty());
}

#[tokio::test]
async fn a_resumed_import_does_not_grant_again_what_was_revoked_meanwhile() {
    const ROWS: usize = 600_000;
    let cluster = Cluster::start(1).await;
    fs::write(cluster.dir().join("in.csv"), file((0..ROWS).map(reader))).unwrap();
    let mut worker = cluster.worker(0);
    let mut import = cluster.inforce("import in.csv").spawn();
    eventually("the import has begun", async || worker.check(&reader(0)).await == Allow).await;
    import.kill().await.unwrap();
    cluster.write([reader(0).revoke()]).await;
    assert_eq!(worker.check_waiting(&reader(ROWS - 1)).await, Deny, "it was not interrupted");

    cluster.inforce("import in.csv --resume").run().await.ended(0, "600000 grants in force");
    assert_eq!(worker.check_waiting(&reader(0)).await, Deny);
    assert_eq!(cluster.export().await.len(), ROWS - 1);
    cluster.inforce("import in.csv --resume").run().await.ended(2, "unfinished");
}

fn lines(changes: impl IntoIterator<Item = Value>) -> String {
    changes.into_iter().map(|change| format!("{change}\n")).collect()
}

/// A file of 20,000 grants, and then a change that is refused. So it stops with that one in doubt.
fn stopping_file(cluster: &Cluster) {
    let refused = json!({"op": "write_model", "store": "h", "definition": {}});
    let changes = (0..20_000).map(|it| json!(reader(it).grant())).chain([refused]);
    fs::write(cluster.dir().join("in.jsonl"), lines(changes)).unwrap();
}

#[tokio::test]
async fn an_import_that_stops_does_not_say_that_nothing_was_applied() {
    let cluster = Cluster::start(0).await;
    let actions = Vec::from_iter((0..200).map(|it| it.to_string()));
    let role = |it| json!({"op": "define_role", "role": format!("role-{it}"), "actions": actions});
    let grants = (0..20_000).map(|it| json!(reader(it).grant()));
    let ran =
        cluster.inforce("import - --json").feed(&lines(grants.chain((0..1_300).map(role)))).await;
    ran.ended(1, "the first 20000 of 21300");
    ran.ended(1, r#""outcome":null"#);
}

#[tokio::test]
async fn a_batch_in_doubt_is_resent_only_while_the_nodes_know_its_key() {
    let cluster = Cluster::start(0).await;
    stopping_file(&cluster);
    for import in ["import in.jsonl", "import in.jsonl --resume"] {
        cluster.inforce(import).run().await.ended(1, "no such store");
    }
    let colleague = cluster.appoint("colleague", "--change").await;
    cluster.run_as(&colleague, "import in.jsonl --resume").await.ended(1, "only root can");

    let mut bookmarks = fs::read_dir(cluster.dir().join(".local/state/inforce")).unwrap();
    let path = bookmarks.next().unwrap().unwrap().path();
    let mut bookmark: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let sent = &mut bookmark["in_doubt"]["20001"];
    *sent = json!(
        serde_json::from_value::<Timestamp>(sent.take()).unwrap() - Duration::from_secs(3_600)
    );
    fs::write(path, bookmark.to_string()).unwrap();
    cluster.inforce("import in.jsonl --resume").run().await.ended(1, "over 1 hour ago");
}

/// 20,000 tuples of one `relation`, of which the last is refused, and then as many that give access.
fn stopping_tuples(cluster: &Cluster, relation: &str) {
    let tuple = |(nth, relation)| {
        json!({"op": "write_tuple", "store": "h", "user": format!("user:{nth}"),
               "relation": relation, "object": "patient:17"})
    };
    let relations = std::iter::repeat_n(relation, 19_999).chain(["unheard_of"]);
    let tuples = relations.chain(["treats"; 20_000]).enumerate().map(tuple);
    fs::write(cluster.dir().join("in.jsonl"), lines(tuples)).unwrap();
}

#[tokio::test]
async fn no_tuple_overtakes_a_batch_of_blocks() {
    let cluster = Cluster::start(0).await;
    cluster.hospital(&["user:gus treats patient:1"]).await;
    let before = cluster.export_store().await;
    stopping_tuples(&cluster, "blocked");
    cluster.inforce("import in.jsonl").run().await.ended(1, "the first 0 of 40000");
    assert!(cluster.export_store().await == before);
}

#[tokio::test]
async fn tuples_that_only_give_go_in_parts_which_a_resumed_import_does_not_apply_again() {
    let cluster = Cluster::start(1).await;
    cluster.hospital(&["user:gus treats patient:1"]).await;
    stopping_tuples(&cluster, "treats");
    cluster.inforce("import in.jsonl").run().await.ended(1, "the first 0 of 40000");
    // The refusal may have overtaken the first part.
    eventually("the first part is in force", async || {
        cluster.inforce("import in.jsonl --resume").run().await.ended(1, "the first 0 of 40000");
        cluster.reads("0", 17).await
    })
    .await;
    cluster.run_all(&["revoke user:0 treats patient:17 --store h"]).await;
    cluster.inforce("import in.jsonl --resume").run().await.ended(1, "the first 0 of 40000");
    assert!(!cluster.reads("0", 17).await);
}

#[tokio::test]
async fn an_import_hides_no_lockout_or_removal_that_falls_short() {
    let cluster = Cluster::start(0).await;
    cluster.run_all(&["grant nurses read ward/4", "grant bo read ward/4", "join bo nurses"]).await;
    for change in [
        json!({"op": "suspend", "subject": "nurzes"}),
        json!(reader("bo").revoke()),
        json!({"op": "leave", "subject": "bo", "group": "nurses"}),
    ] {
        let file = lines([json!(reader("cy").grant()), change]);
        cluster.inforce("import -").feed(&file).await.ended(2, "line 2: an import only adds");
    }
    assert_eq!(cluster.export().await, ["bo,read,ward/4", "nurses,read,ward/4"]);

    let mut expired = json!(reader("bo").grant());
    expired["expires_at"] = "2020-01-01T00:00:00Z".into();
    cluster.inforce("import -").feed(&lines([expired])).await.ended(0, "left out");
    assert_eq!(cluster.export().await, ["bo,read,ward/4", "nurses,read,ward/4"]);
}

#[tokio::test]
async fn an_import_ends_no_block_sooner_and_any_other_write_that_does_is_unverified() {
    const SOON: &str = "2100-01-01T00:00:00Z";
    const LATER: &str = "2200-01-01T00:00:00Z";
    const PAST: &str = "2020-01-01T00:00:00Z";
    let cluster = Cluster::start(0).await;
    cluster.hospital(&["user:gus treats patient:17"]).await;
    let block = |(name, end): (&str, Option<&str>)| {
        let user = format!("user:{name}");
        json!({"op": "write_tuple", "store": "h", "user": user, "relation": "blocked",
               "object": "patient:17", "expires_at": end})
    };
    let import = async |blocks: &[_]| {
        cluster
            .inforce("import - --lift-lockout")
            .feed(&lines(blocks.iter().copied().map(block)))
            .await
    };
    let ends = async || {
        let export = cluster.export_store().await;
        let lines = export.iter().map(|it| serde_json::from_str::<Value>(it).unwrap());
        let blocks = lines.filter(|it| it["relation"] == "blocked");
        let mut ends = Vec::from_iter(blocks.map(|it| json!([it["user"], it["expires_at"]])));
        ends.sort_by_key(ToString::to_string);
        Value::from(ends)
    };
    cluster.write(["ana", "bo", "cy", "di", "eve", "fay"].map(|it| reader(it).grant())).await;
    import(&[("ana", None), ("bo", None), ("cy", Some(SOON))]).await.succeeded();
    let old = [
        ("ana", Some(PAST)),
        ("cy", Some(LATER)),
        ("di", None),
        ("bo", Some(SOON)),
        ("di", Some(PAST)),
        ("fay", Some(SOON)),
    ];
    import(&old).await.ended(0, "left out");
    import(&[("eve", Some(PAST))]).await.ended(3, "not verified");
    let kept = json!([
        ["user:ana", null],
        ["user:bo", null],
        ["user:cy", LATER],
        ["user:di", null],
        ["user:fay", SOON]
    ]);
    assert_eq!(ends().await, kept);

    for write in [("ana", PAST), ("bo", SOON), ("cy", SOON), ("fay", LATER)] {
        let line = lines([block((write.0, Some(write.1)))]);
        cluster.inforce("apply -").feed(&line).await.ended(3, "position");
    }
    let line = lines([block(("eve", Some(SOON)))]);
    cluster.inforce("import -").feed(&line).await.ended(3, "--lift-lockout");
}

#[tokio::test]
async fn an_export_carries_its_expiries_and_lockouts_to_an_import() {
    let (old, new) = tokio::join!(Cluster::start(0), Cluster::start(1));
    old.run_all(&[
        "grant nurse read ward/4",
        "grant locum read ward/4 --expires 2100-01-01T00:00:00Z",
    ])
    .await;
    let moved = async || {
        let export = old.inforce("export").run().await.succeeded();
        new.inforce("import -").feed(&export).await.succeeded();
        export
    };
    moved().await;
    new.inforce("export").run().await.ended(0, r#""expires_at":"2100-01-01T00:00:00Z""#);

    old.run_all(&["revoke-all locum", "grant ana read ward/4", "grant bo read ward/4"]).await;
    old.run_all(&["join ana nights", "join nights firm", "suspend firm", "suspend user:bo"]).await;
    let export = moved().await;
    let mut worker = new.worker(0);
    for (name, answer) in [("nurse", Allow), ("ana", Deny), ("bo", Deny)] {
        assert_eq!(worker.check_waiting(&reader(name)).await, answer, "{name}");
    }
    new.run_all(&["resume firm", "resume user:bo"]).await;
    for name in ["ana", "bo"] {
        assert_eq!(worker.check_waiting(&reader(name)).await, Allow, "{name}");
    }
    let cut = &export[..export.trim_end().rfind('\n').unwrap() + 1];
    new.inforce("import -").feed(cut).await.ended(2, "the export is incomplete");
}

#[tokio::test]
async fn a_stores_export_carries_what_denies_from_outside_it() {
    let (old, new) = tokio::join!(Cluster::start(0), Cluster::start(1));
    old.hospital(&["user:* treats patient:1", "user:ana treats patient:2"]).await;
    old.run_all(&["suspend user:ana", "join bo group/firm", "store bind h member"]).await;
    let is_copied = async || old.inforce("store list").run().await.succeeded().contains("follows");
    eventually("the memberships are copied", is_copied).await;
    old.run_all(&["grant group:firm#member blocked patient:1 --store h"]).await;
    let export = old.inforce("export --store h").run().await.succeeded();
    new.inforce("import -").feed(&export).await.succeeded();
    for (user, reads) in [("ana", false), ("bo", false), ("cy", true)] {
        assert_eq!(new.reads(user, 1).await, reads, "{user}");
    }
}

#[tokio::test]
async fn a_stores_export_gives_nobody_the_grants_of_a_group() {
    let (old, new) = tokio::join!(Cluster::start(0), Cluster::start(0));
    old.hospital(&["user:* treats patient:1"]).await;
    old.run_all(&["join bo group/firm", "join mal group/firm", "store bind h member"]).await;
    let is_copied = async || old.inforce("store list").run().await.succeeded().contains("follows");
    eventually("the memberships are copied", is_copied).await;
    let export = old.inforce("export --store h").run().await.succeeded();
    let other = Cluster::start(0).await;
    other.hospital(&["group:firm#member treats patient:1"]).await;
    other.run_all(&["store bind h member"]).await;
    other.inforce("import -").feed(&export).await.ended(1, r#"into "group/firm""#);
    new.run_all(&["grant group/firm read payroll", "join bo group/firm", "suspend group/firm"])
        .await;
    new.inforce("import -").feed(&export).await.ended(1, r#"into "group/firm""#);
    new.run_all(&["resume group/firm"]).await;
    new.inforce("import -").feed(&export).await.ended(1, r#"put "mal" into "group/firm""#);
    new.inforce("explain mal read payroll").run().await.ended(0, "no grant");
    new.run_all(&["join mal group/firm"]).await;
    new.inforce("import -").feed(&export).await.succeeded();
}

#[tokio::test]
async fn an_old_export_of_a_store_brings_back_no_removed_membership() {
    let cluster = Cluster::start(0).await;
    cluster.hospital(&["user:* treats patient:1"]).await;
    cluster.run_all(&["join bo group/agency", "join mal group/firm", "store bind h member"]).await;
    let lists = async |words| cluster.inforce("store list").run().await.succeeded().contains(words);
    eventually("the memberships are copied", async || lists("follows").await).await;
    let export = cluster.inforce("export --store h").run().await.succeeded();
    cluster.run_all(&["leave bo group/agency"]).await;
    let delete = lines([json!({"op": "delete_store", "store": "h"})].into_iter());
    cluster.inforce("apply -").feed(&delete).await.succeeded();
    cluster.run_all(&["revoke-all mal"]).await;
    for (member, group) in [("bo", "group/agency"), ("mal", "group/firm")] {
        let refusal = format!("put {member:?} into {group:?}");
        cluster.inforce("import -").feed(&export).await.ended(1, &refusal);
        cluster.run_all(&[&format!("join {member} {group}")]).await;
    }
    cluster.inforce("import -").feed(&export).await.succeeded();
}

#[tokio::test]
async fn an_import_takes_no_action_from_a_role() {
    let cluster = Cluster::start(0).await;
    cluster.run_all(&["define-role carer read write", "grant ana carer ward"]).await;
    let define = |role: &str, actions: &[&str]| json!({"op": "define_role", "role": role, "actions": actions});
    for (changes, code, words) in [
        (vec![define("carer", &["sign"])], 1, "leaves out"),
        (vec![define("carer", &[])], 1, "leaves out"),
        (vec![define("new", &["read"]), define("new", &["sign"])], 1, "leaves out"),
        (vec![define("carer", &["sign", "write", "read"])], 0, "in force"),
    ] {
        cluster.inforce("import -").feed(&lines(changes.into_iter())).await.ended(code, words);
        cluster.inforce("explain ana read ward").run().await.ended(0, "by the grant");
    }
}

/// The URL of a stand-in for a cluster that is restored from a backup after its first `writes`.
pub(crate) async fn restored_after(writes: u64) -> String {
    let written = Arc::new(AtomicU64::new(0));
    let write = move |headers: HeaderMap| async move {
        let origin = Origin(u64::from(written.fetch_add(1, Relaxed) >= writes));
        if headers.get(ORIGIN_HEADER).is_some_and(|named| *named != origin.to_string()) {
            let ended = Problem::new(ProblemKind::Gone, "the cluster has begun a new history");
            return (StatusCode::GONE, Json(json!(ended)));
        }
        let token = Token { origin, position: Position(1) };
        let write =
            WriteReply { position: token.position, token, waited_ms: 0, caches: 0, fenced: 0 };
        let mut reply = json!(write);
        reply["verdict"] = "verified".into();
        (StatusCode::OK, Json(reply))
    };
    let root = Json(json!({"name": "root", "rights": {}, "tokens": []}));
    let routes = Router::new().route("/v1/whoami", get(root)).fallback(write);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}

#[tokio::test]
async fn an_import_does_not_go_on_in_a_history_that_may_lack_its_start() {
    let state = tempfile::tempdir().unwrap();
    let grants = lines((0..20_001).map(|it| json!(reader(it).grant())));
    // An empty write comes before the 21 parts.
    let anew = "has begun a new history";
    for (writes, code, words) in [(2, 1, anew), (21, 1, anew), (22, 0, "in force")] {
        let import = inforce(&format!("import - --url {}", restored_after(writes).await));
        let import = import.env("INFORCE_TOKEN", "t").env("XDG_STATE_HOME", state.path());
        import.feed(&grants).await.ended(code, words);
    }
}

const HEADER: &str = "\"subject\",action,resource";
const HALF: &str = "\"subject\",action,resource\nana,read,ward";

/// An export from a stand-in that sends `start`, and then whatever the sender is given.
async fn stalled_export(start: &'static str) -> (Inforce, Sender<io::Result<&'static str>>) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let export = format!("export --url http://{}", listener.local_addr().unwrap());
    let (chunks, body) = tokio::sync::mpsc::channel(1);
    let body = Arc::new(tokio::sync::Mutex::new(body));
    let reply = move || async move {
        let next = async |mut body: tokio::sync::OwnedMutexGuard<
            tokio::sync::mpsc::Receiver<_>,
        >| { Some((body.recv().await?, body)) };
        let rest = stream::unfold(body.lock_owned().await, next);
        let chunks = stream::iter([Ok(start)]).chain(rest);
        ([(inforce_api::POSITION_HEADER, "1")], axum::body::Body::from_stream(chunks))
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(reply)).into_future());
    (inforce(&export).env("INFORCE_TOKEN", "t"), chunks)
}

/// All that `export` prints, if `fault` strikes once it has begun to.
async fn printed(export: Inforce, fault: impl AsyncFnOnce(&mut Child)) -> String {
    let mut export = export.spawn();
    let mut stdout = export.stdout.take().unwrap();
    let mut file = vec![0; HEADER.len()];
    stdout.read_exact(&mut file).await.unwrap();
    fault(&mut export).await;
    stdout.read_to_end(&mut file).await.unwrap();
    String::from_utf8(file).unwrap()
}

#[tokio::test]
async fn half_a_row_from_an_export_that_broke_off_is_never_imported() {
    let (export, chunks) = stalled_export(HALF).await;
    let died = io::Error::other("the node has died");
    let file = printed(export, async |_| chunks.send(Err(died)).await.unwrap()).await;
    assert!(file.starts_with(HALF), "{file}");

    let cluster = Cluster::start(0).await;
    fs::write(cluster.dir().join("in.csv"), file).unwrap();
    cluster.inforce("import in.csv").run().await.ended(2, "line 2");
    // An export that is killed cannot say so.
    cluster.inforce("import -").feed(HALF).await.ended(2, "cut short");
    assert!(cluster.export().await.is_empty());
}

#[tokio::test]
async fn a_pipe_whose_export_was_killed_between_rows_is_not_imported() {
    let (export, _chunks) = stalled_export("\"subject\",action,resource\nana,read,ward/4\n").await;
    let file = printed(export, async |export| export.kill().await.unwrap()).await;
    unheard_import("-", &file).await.ended(2, "bad input");
}

#[tokio::test]
async fn a_file_whose_export_was_killed_is_not_imported() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let (export, _chunks) = stalled_export(HALF).await;
    let mut export = export.stdout(file.reopen().unwrap()).spawn();
    let has_begun = async || file.as_file().metadata().unwrap().len() > 0;
    eventually("the export has begun", has_begun).await;
    export.kill().await.unwrap();
    unheard_import(file.path(), "").await.ended(2, "the export is incomplete");
}

/// An import reads its whole file before it looks for a node.
async fn unheard_import(file: impl AsRef<OsStr>, input: &str) -> Ran {
    let import = inforce("import --url http://127.0.0.1:1 --timeout 100ms").arg(file);
    import.env("INFORCE_TOKEN", "t").feed(input).await
}

#[tokio::test]
async fn standard_output_may_be_any_file() {
    let cluster = Cluster::start(0).await;
    cluster.run_all(&["grant ana read ward/4"]).await;
    let path = cluster.dir().join("out.csv");
    for append in [false, true] {
        fs::write(&path, "").unwrap();
        let mut file = fs::File::options().write(true).append(append).open(&path).unwrap();
        file.write_all(b"earlier\n").unwrap();
        cluster.inforce("export").stdout(file).run().await.succeeded();
        let written = fs::read_to_string(&path).unwrap();
        assert_eq!(written, format!("earlier\n{HEADER}\nana,read,ward/4\n\n"));
    }
}

#[tokio::test]
async fn a_report_is_not_imported_since_it_lacks_the_lockouts() {
    let cluster = Cluster::start(0).await;
    cluster.run_all(&["grant ana read ward/4", "suspend ana"]).await;
    let report = cluster.inforce("export --csv").run().await.succeeded();
    unheard_import("-", &report).await.ended(2, "it is a report");
    cluster.inforce("export --csv --out out.csv").run().await.succeeded();
    assert_eq!(fs::read_to_string(cluster.dir().join("out.csv")).unwrap(), report);
    assert_eq!(report, "reported_subject,action,resource\nana,read,ward/4\n");
}

#[tokio::test]
async fn an_import_takes_no_tombstone_for_a_live_tuple() {
    let cluster = Cluster::start(0).await;
    cluster.hospital(&["user:gus treats patient:17"]).await;
    let import = async |user: &str, tombstone: bool, end: Option<&str>| {
        let line = json!({"op": "write_tuple", "store": "h", "user": user, "relation": "blocked",
                          "object": "patient:17", "tombstone": tombstone, "expires_at": end});
        cluster.inforce("import -").feed(&lines([line])).await
    };
    cluster.write(["ana", "bo"].map(|it| reader(it).grant())).await;
    import("user:ana", true, None).await.succeeded();
    import("user:ana", false, Some("2100-01-01T00:00:00Z")).await.ended(1, "user:ana");
    import("user:bo", false, None).await.succeeded();
    import("user:bo", true, None).await.ended(0, "left out");
}

//! `inforce import` and `inforce export`.

use std::fs;
use std::time::Duration;

use inforce_api::{Grant, GrantsReader, GrantsWriter, Timestamp};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, eventually, inforce, reader};

fn file(grants: impl IntoIterator<Item = Grant>) -> String {
    let mut file = GrantsWriter::new(Vec::new()).unwrap();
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
    cluster.inforce("import -").feed(&lines([expired])).await.ended(3, "the access remains");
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
async fn half_a_row_from_an_export_that_broke_off_is_never_imported() {
    const HALF: &str = "subject,action,resource\nana,read,ward";
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let export = format!("export --url http://{}", listener.local_addr().unwrap());
    // The reply breaks off only once the command has passed on what came before.
    let (chunks, body) = tokio::sync::mpsc::channel(1);
    chunks.send(Ok(HALF)).await.unwrap();
    let body = std::sync::Arc::new(tokio::sync::Mutex::new(body));
    let reply = move || async move {
        let next = async |mut body: tokio::sync::OwnedMutexGuard<
            tokio::sync::mpsc::Receiver<_>,
        >| { Some((body.recv().await?, body)) };
        let chunks = futures_util::stream::unfold(body.lock_owned().await, next);
        ([(inforce_api::POSITION_HEADER, "1")], axum::body::Body::from_stream(chunks))
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(reply)).into_future());
    let mut export = inforce(&export).env("INFORCE_TOKEN", "t").spawn();
    let mut stdout = BufReader::new(export.stdout.take().unwrap());
    let mut file = String::new();
    stdout.read_line(&mut file).await.unwrap();
    chunks.send(Err(std::io::Error::other("the node has died"))).await.unwrap();
    stdout.read_to_string(&mut file).await.unwrap();
    assert!(file.starts_with(HALF), "{file}");

    let cluster = Cluster::start(0).await;
    fs::write(cluster.dir().join("in.csv"), file).unwrap();
    cluster.inforce("import in.csv").run().await.ended(2, "line 2");
    // An export that is killed cannot say so.
    cluster.inforce("import -").feed(HALF).await.ended(2, "cut short");
    assert!(cluster.export().await.is_empty());
}

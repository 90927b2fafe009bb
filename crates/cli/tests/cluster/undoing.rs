//! The requests that a restore leaves out come back one by one, as they were made.

use std::time::Duration;

use inforce_api::{AuditQuery, Timestamp};
use serde_json::json;

use crate::harness::{Cluster, reader};

#[tokio::test]
async fn requests_that_were_left_out_are_neither_merged_nor_split() {
    let cluster = Cluster::start(0).await;
    let archiver = cluster.archiver().await;
    let chosen = Timestamp::now();
    tokio::time::sleep(Duration::from_millis(20)).await;
    let requests = [vec![reader("ana").grant(), reader("bo").grant()], vec![reader("bo").revoke()]];
    for changes in requests.clone() {
        cluster.write(changes).await;
    }
    cluster.wait_for_archive().await;
    archiver.kill();

    let flags = format!("--replay --until {chosen} --left-out later.jsonl");
    cluster.restore_from(0, &flags).await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    let applied = cluster.inforce("apply later.jsonl --allow-unknown --lift-lockout").run().await;
    applied.ended(3, "revoke nobody read ward/4: reached nobody");

    let resource = Some(reader("ana").resource);
    let query = AuditQuery { resource, oldest_first: true, ..AuditQuery::default() };
    let entries = cluster.client.audit(&query).await.unwrap().entries;
    let of_waiting = [reader("nobody").revoke()];
    let repeated = entries.into_iter().map(|it| it.changes).filter(|it| *it != of_waiting);
    assert_eq!(Vec::from_iter(repeated), requests);
}

#[tokio::test]
async fn a_file_of_requests_is_read_whole_and_stops_at_the_first_that_fails() {
    let cluster = Cluster::start(0).await;
    let end = json!({"request": "end"});
    let unknown = json!({"op": "suspend", "subject": "nobody"});
    let [ana, bo] = ["ana", "bo"].map(|it| json!(reader(it).grant()));
    let file = format!("{end}\n{ana}\n{end}\n{unknown}\n{end}\n{bo}\n");

    cluster.inforce("apply -").feed(&format!("{file}{{}}")).await.ended(2, "line 7");
    for flag in ["--dry-run", "--id one"] {
        cluster.inforce(&format!("apply - {flag}")).feed(&file).await.ended(2, "the file has 3");
    }
    assert!(cluster.export().await.is_empty());
    cluster.inforce("apply -").feed(&file).await.ended(1, "all before line 4 is in force");
    assert_eq!(cluster.export().await, ["ana,read,ward/4"]);
}

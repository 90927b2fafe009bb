//! The requests that a restore leaves out come back one by one, as they were made.

mod releasing;
mod without;

use std::os::unix::fs::FileExt;
use std::time::Duration;

use inforce_api::{AuditOutcome, AuditQuery, Timestamp};
use inforce_local::Process;
use reqwest::Method;
use serde_json::json;

use crate::backups::strike_off_unknown_servers;
use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, eventually, logged, reader, reply};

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
    let applied = entries.into_iter().filter(|it| it.outcome == AuditOutcome::Applied);
    let repeated = applied.map(|it| it.changes).filter(|it| *it != of_waiting);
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

#[tokio::test]
async fn lockouts_of_a_hold_outlast_repeated_renames_and_another_restore() {
    let cluster = Cluster::start(1).await;
    let send = async |method, id: &str, name: &str, active: bool| {
        let request = cluster.http(0, method, &format!("/scim/v2/Users{id}"));
        let (status, body) =
            reply(request.json(&json!({"userName": name, "active": active}))).await;
        assert!(status == 200 || status == 201, "{body}");
        format!("/{}", body["id"].as_str().unwrap())
    };
    let names = ["ana", "bo", "cy"];
    let mut ids = Vec::new();
    for name in names {
        ids.push(send(Method::POST, "", name, true).await);
    }
    cluster.write(["ana", "bo", "cy", "di", "flo"].map(|it| reader(it).grant())).await;
    let archiver = cluster.archiver().await;
    let chosen = Timestamp::now();
    tokio::time::sleep(Duration::from_millis(20)).await;
    for (id, name) in ids.iter().zip(names) {
        send(Method::PUT, id, &format!("{name}.berg"), true).await;
    }
    // The file ends its own lock-outs of these names.
    cluster.run_all(&["suspend cy.berg", "resume cy.berg"]).await;
    send(Method::POST, "", "cy", true).await;
    cluster.write(["cy", "di"].map(|it| reader(it).grant())).await;
    cluster.wait_for_archive().await;
    archiver.kill();

    let flags = format!("--replay --until {chosen} --left-out later.jsonl");
    cluster.restore_from(0, &flags).await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;
    cluster.run_all(&["suspend bo"]).await;
    send(Method::PUT, &ids[0], "ana", false).await;
    let offboard = inforce_api::Change::RevokeAll { subject: reader("di").subject };
    cluster.write([offboard, reader("flo").revoke()]).await;
    let applied = cluster.inforce("apply later.jsonl --allow-unknown --lift-lockout").run().await;
    applied.ended(3, "reached nobody");

    cluster.run_all(&["backup held.backup"]).await;
    let held = cluster.backups().iter().position(|it| it.ends_with("held.backup")).unwrap();
    cluster.restore_from(held, "").await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;
    let refused = cluster.inforce("release").run().await;
    refused.ended(1, "undone 2 of the lock-outs");
    let lockouts = Vec::from_iter(refused.stderr.lines().filter(|it| it.starts_with('{')));
    cluster.inforce("apply -").feed(&lockouts.join("\n")).await.succeeded();
    cluster.run_all(&["release"]).await;
    let mut worker = cluster.worker(0);
    for (name, answer) in
        [("ana.berg", Deny), ("bo.berg", Deny), ("cy.berg", Allow), ("cy", Allow), ("di", Deny)]
    {
        assert_eq!(worker.check_waiting(&reader(name)).await, answer, "{name}");
    }
    send(Method::PUT, &ids[2], "cy.berg", false).await;
    assert_eq!(worker.check_waiting(&reader("cy.berg")).await, Deny);
}

#[tokio::test]
async fn a_second_undo_within_a_hold_keeps_its_lockouts_and_the_providers_users() {
    let cluster = Cluster::start(0).await;
    let send = async |method, id: &str, name: &str| {
        let request = cluster.http(0, method, &format!("/scim/v2/Users{id}"));
        let (status, body) = reply(request.json(&json!({"userName": name}))).await;
        assert!(status == 200 || status == 201, "{body}");
        format!("/{}", body["id"].as_str().unwrap())
    };
    let begin = async || {
        let archiver = cluster.archiver().await;
        let chosen = Timestamp::now();
        tokio::time::sleep(Duration::from_millis(20)).await;
        (archiver, chosen)
    };
    let undo = async |(archiver, chosen): (Process, Timestamp)| {
        cluster.wait_for_archive().await;
        archiver.kill();
        let flags = format!("--replay --until {chosen} --left-out later.jsonl");
        cluster.restore_from(cluster.backups().len() - 1, &flags).await.succeeded();
        cluster.wait_for_node(0).await.unwrap();
        strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;
    };
    let apply = async || {
        let applied = cluster.inforce("apply later.jsonl --allow-unknown --lift-lockout").run();
        applied.await.ended(3, "reached nobody");
    };

    let begun = begin().await;
    let unmentioned = send(Method::POST, "", "bo").await;
    let ana = send(Method::POST, "", "ana").await;
    cluster.write([reader("ana").grant()]).await;
    send(Method::PUT, &ana, "berg").await;
    undo(begun).await;
    let begun = begin().await;
    cluster.inforce("suspend ana --allow-unknown").run().await.ended(3, "reached nobody");
    apply().await;
    undo(begun).await;
    apply().await;

    cluster.inforce("release").run().await.ended(1, r#"{"op":"suspend","subject":"berg"}"#);
    cluster.run_all(&["suspend berg", "release"]).await;
    for (id, name) in [(ana, "berg"), (unmentioned, "bo")] {
        let user = reply(cluster.http(0, Method::GET, &format!("/scim/v2/Users{id}"))).await.1;
        assert_eq!(user["userName"], name, "{user}");
    }
}

#[tokio::test]
async fn status_and_doctor_say_that_only_a_restore_lets_a_sealed_cluster_change() {
    let cluster = Cluster::start(0).await;
    let says = async |command, what| cluster.inforce(command).run().await.stdout.contains(what);
    let hints = [("status", "SEALED"), ("doctor", "the cluster is sealed")];
    for (command, hint) in hints {
        assert!(!says(command, hint).await);
    }
    cluster.run_all(&["seal --for-good"]).await;
    for (command, hint) in hints {
        eventually("the seal is shown", async || says(command, hint).await).await;
    }
}

#[tokio::test]
async fn damage_in_the_archive_costs_only_its_own_record_and_what_depends_on_that() {
    let cluster = Cluster::start(0).await;
    cluster.write(["ana", "bo", "cy"].map(|it| reader(it).grant())).await;
    let archiver = cluster.archiver().await;
    let lost = cluster.inforce("store create a-lost-store --json").run().await.json();
    cluster.wait_for_archive().await;
    let dependent = cluster.inforce("apply - --json");
    let dependent = dependent.feed(r#"{"op":"delete_store","store":"a-lost-store"}"#).await.json();
    cluster.write([reader("bo").revoke()]).await;
    cluster.wait_for_archive().await;
    archiver.kill();
    let file = cluster.archive_files().pop().unwrap();
    let mut bytes = std::fs::read(&file).unwrap();
    let name = bytes.windows(12).position(|it| it == b"a-lost-store").unwrap();
    bytes[name] ^= 1;
    std::fs::write(file, bytes).unwrap();

    let restored = cluster.restore_from(0, "--replay --json").await.json();
    assert!(restored["position"].as_u64() < lost["position"].as_u64(), "{restored}");
    let missing = restored["left_out_missing"].as_array().unwrap();
    assert_eq!(missing.len(), 2, "{restored}");
    for (stretch, write) in missing.iter().zip([lost, dependent]) {
        let positions = stretch["first"].as_u64()..=stretch["last"].as_u64();
        assert!(positions.contains(&write["position"].as_u64()), "{restored}");
    }
    cluster.wait_for_node(0).await.unwrap();
    assert_eq!(cluster.export().await.len(), 3);
    let later = std::path::Path::new(restored["left_out_file"].as_str().unwrap());
    let applied = cluster.inforce(&format!("apply {}", later.display())).run().await;
    std::fs::remove_dir_all(later.parent().unwrap()).unwrap();
    applied.ended(3, "reached nobody");
    assert_eq!(cluster.export().await, ["ana,read,ward/4", "cy,read,ward/4"]);
}

impl Cluster {
    /// Sends the provider's `document` to `path`, and returns the resource's own path.
    async fn provide_at(&self, path: &str, document: serde_json::Value) -> String {
        let (kind, method) =
            path.split_once('/').map_or((path, Method::POST), |it| (it.0, Method::PUT));
        let (status, body) =
            reply(self.http(0, method, &format!("/scim/v2/{path}")).json(&document)).await;
        assert!(status == 200 || status == 201, "{body}");
        format!("{kind}/{}", body["id"].as_str().unwrap())
    }
}

#[tokio::test]
async fn a_deletion_is_listed_if_damage_may_have_hit_the_rename_of_its_user() {
    let cluster = Cluster::start(0).await;
    let ana = cluster.provide_at("Users", json!({"userName": "ana"})).await;
    let archiver = cluster.archiver().await;
    cluster.provide_at(&ana, json!({"userName": "a-lost-name"})).await;
    cluster.wait_for_archive().await;
    cluster.http(0, Method::DELETE, &format!("/scim/v2/{ana}")).send().await.unwrap();
    let deletion = cluster.client.audit(&AuditQuery::default()).await.unwrap().entries[0].position;
    cluster.wait_for_archive().await;
    archiver.kill();
    let file = cluster.archive_files().pop().unwrap();
    let mut bytes = std::fs::read(&file).unwrap();
    let name = bytes.windows(11).position(|it| it == b"a-lost-name").unwrap();
    bytes[name] ^= 1;
    std::fs::write(file, bytes).unwrap();

    let restored = cluster.restore_from(0, "--replay --left-out later.jsonl --json").await.json();
    let lists_it = |it: &serde_json::Value| {
        (it["first"].as_u64()..=it["last"].as_u64()).contains(&Some(deletion.0))
    };
    assert!(restored["left_out_missing"].as_array().unwrap().iter().any(lists_it), "{restored}");
    assert!(restored["doubts"][0].as_str().unwrap().starts_with("ana loses access"), "{restored}");

    cluster.wait_for_node(0).await.unwrap();
    cluster.inforce("apply later.jsonl --allow-unknown").run().await.ended(3, "reached nobody");
    cluster.inforce("release").run().await.ended(1, "ana loses access");
    cluster.run_all(&["release --accept-doubts"]).await;
}

#[tokio::test]
async fn the_archiver_replaces_a_newest_backup_that_is_damaged() {
    let cluster = Cluster::start(0).await;
    let archiver = cluster.archiver().await;
    archiver.kill();
    let file = std::fs::File::options().write(true).open(&cluster.backups()[0]).unwrap();
    file.write_all_at(b"damage", 200).unwrap();
    archiver.start().unwrap();
    logged(&archiver, "THE ARCHIVE IS DAMAGED: cannot use").await;
    eventually("there is another", async || cluster.backups().len() == 2).await;
}

#[tokio::test]
async fn a_line_for_the_directory_draws_no_warning() {
    let cluster = Cluster::start(0).await;
    let leave = |group| json!({"op": "leave", "subject": "bo", "group": group}).to_string();
    cluster.inforce("apply -").feed(&leave("staff")).await.ended(3, "reached nobody");
    let applied = cluster.inforce("apply -").feed(&leave("scim/left-out/user-0-1")).await;
    assert!(!applied.stderr.contains("left-out"), "{}", applied.stderr);
    applied.succeeded();
}

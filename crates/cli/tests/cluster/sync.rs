//! `inforce sync` against a real PostgreSQL.

mod confirmations;
mod failovers;
mod faults;
mod feed;
mod newest;
mod offboardings;
mod open_bugs;
mod parts;
mod postgres;
mod repeats;
mod scene;
mod verdicts;

use std::fs;

use inforce_api::AuditQuery;
use serde_json::{Value, json};

use self::postgres::Postgres;
use crate::harness::{Cluster, Ran, eventually};

const SHIFTS: &str = r#"
[[table]]
name = "shifts"
user = "user:{nurse}"
relation = "nurse"
object = "ward:{ward}"
expires_at = "ends"
"#;

const TABLE: &str =
    "CREATE TABLE shifts (id serial PRIMARY KEY, nurse text, ward int, ends timestamptz);";

/// A cluster with the store `ehr`, whose wards have nurses, visitors and blocks.
async fn hospital(servers: usize) -> Cluster {
    let cluster = Cluster::start(servers).await;
    let this = json!({"this": {}});
    let users = json!({"directly_related_user_types": [{"type": "user"}]});
    let named = |relation| json!({"computedUserset": {"relation": relation}});
    let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, {"type": "ward",
        "relations": {"nurse": this, "visitor": this, "blocked": this,
                      "reader": {"difference": {"base": named("nurse"), "subtract": named("blocked")}}},
        "metadata": {"relations": {"nurse": users, "visitor": users, "blocked": users}}}]});
    fs::write(cluster.dir().join("model.json"), model.to_string()).unwrap();
    cluster.inforce("store create ehr").run().await.succeeded();
    cluster.inforce("model write ehr model.json").run().await.succeeded();
    cluster
}

/// Writes a tuple, given as its user, relation and object, and perhaps its expiry.
async fn write(cluster: &Cluster, tuple: &str) {
    let words = Vec::from_iter(tuple.split(' '));
    let change = json!({"op": "write_tuple", "store": "ehr", "user": words[0], "relation": words[1],
                        "object": words[2], "expires_at": words.get(3)});
    cluster.write([serde_json::from_str(&change.to_string()).unwrap()]).await;
}

async fn compare(cluster: &Cluster, address: &str, rest: &str, flags: &str) -> Ran {
    let file = format!("name = \"rota\"\nstore = \"ehr\"\npostgres = \"{address}\"\n{rest}");
    fs::write(cluster.dir().join("rota.toml"), file).unwrap();
    let command = cluster.inforce(&format!("sync rota.toml --dry-run {flags}"));
    command.env("PGPASSWORD", postgres::PASSWORD).run().await
}

fn sorted(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.lines());
    lines.sort_unstable();
    lines
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_dry_run_shows_each_difference_and_changes_nothing() {
    let cluster = hospital(0).await;
    let database = Postgres::start().await;
    database.run(&format!(
        r#"{TABLE} INSERT INTO shifts (nurse, ward, ends) VALUES
            ('ana', 4, NULL), ('ana', 4, '2001-01-01Z'), ('bo', 4, '2099-01-01Z'), ('bo', 4, '2099-06-01 02:00:00.1234+02'),
            ('cy', 5, 'infinity'), ('di', 5, '2099-01-01Z'), ('ed', 5, '2001-01-01Z'), ('flo', 5, '2001-01-01Z'),
            (NULL, 5, NULL), ('*', 5, NULL), ('night#member', 5, NULL), ('two words', 5, NULL);
        CREATE SCHEMA "Odd"; CREATE TABLE "Odd"."block list" ("who ""?""" text, ward int);"#
    ));
    for tuple in [
        "user:ana nurse ward:4",
        "user:bo nurse ward:4 2099-06-01T00:00:00.1234Z",
        "user:di nurse ward:5",
        "user:ed nurse ward:5",
        "user:gus nurse ward:5",
        "user:gus visitor ward:5",
        "user:hal blocked ward:5",
    ] {
        write(&cluster, tuple).await;
    }
    // The leader logs by itself when the last write was in force.
    let trail = async || cluster.client.audit(&AuditQuery::default()).await.unwrap().entries;
    eventually("the log is quiet", async || trail().await[0].in_force_by.is_some()).await;
    let before = cluster.client.status().await.unwrap().committed;
    let blocks = "[[table]]\nname = '\"Odd\".\"block list\"'\nuser = 'user:{who \"?\"}'\nrelation = 'blocked'\nobject = 'ward:{ward}'";
    let ran = compare(&cluster, &database.address(), &format!("{SHIFTS}{blocks}"), "").await;
    assert_eq!(
        sorted(&ran.unverified()),
        [
            "12 rows read: 2 tuples the same, 5 differences, 3 bad rows; nothing was changed",
            "add user:cy nurse ward:5",
            "bad row of shifts, with id=10: nurse is `*`, which would stand for everybody",
            "bad row of shifts, with id=11: nurse has a `#`, which would make a userset",
            "bad row of shifts, with id=12: the user must be spelled `type:id`, `type:id#relation` or `type:*`",
            "remove user:ed nurse ward:5",
            "remove user:gus nurse ward:5",
            "remove user:hal blocked ward:5, which may lift a block",
            "rewrite user:di nurse ward:5 until 2099-01-01T00:00:00Z",
        ]
    );
    assert_eq!(cluster.client.status().await.unwrap().committed, before);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_store_of_several_pages_agrees_with_its_table() {
    const ROWS: usize = 25_000;
    let cluster = hospital(0).await;
    let database = Postgres::start().await;
    database.run(&format!("{TABLE} INSERT INTO shifts (nurse, ward) SELECT 'n' || i, i % 7 FROM generate_series(1, {ROWS}) i"));
    let tuple = |row| json!({"op": "write_tuple", "store": "ehr", "user": format!("user:n{row}"), "relation": "nurse", "object": format!("ward:{}", row % 7)});
    cluster
        .write((1..=ROWS).map(|row| serde_json::from_str(&tuple(row).to_string()).unwrap()))
        .await;
    let report = compare(&cluster, &database.address(), SHIFTS, "--json").await.json();
    assert_eq!(report, json!({"rows": ROWS, "same": ROWS, "differences": [], "bad_rows": []}));

    database.run("DELETE FROM shifts WHERE nurse = 'n24000'");
    let report = compare(&cluster, &database.address(), SHIFTS, "--json").await.unverified();
    assert_eq!(
        serde_json::from_str::<Value>(&report).unwrap()["differences"],
        json!([{"change": "remove", "user": "user:n24000", "relation": "nurse", "object": "ward:4", "can_deny": false}])
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn what_cannot_be_read_whole_and_safely_is_an_error() {
    let cluster = hospital(0).await;
    let database = Postgres::start().await;
    database.run(&format!(
        "{TABLE} ALTER TABLE shifts ADD naive timestamp; CREATE ROLE reader LOGIN PASSWORD '{}';
        GRANT SELECT ON shifts TO reader; ALTER TABLE shifts ENABLE ROW LEVEL SECURITY",
        postgres::PASSWORD
    ));
    let address = database.address();
    for (right, wrong, words) in [
        ("\"shifts\"", "\"shift\"", "relation \"shift\" does not exist"),
        ("{ward}", "{room}", "column \"room\" does not exist"),
        ("\"ends\"", "\"naive\"", "naive must be a timestamptz"),
    ] {
        compare(&cluster, &address, &SHIFTS.replace(right, wrong), "").await.ended(1, words);
    }
    compare(&cluster, &address, &SHIFTS.replace("{ward}", "{ward"), "").await.ended(2, "line 9");
    compare(&cluster, &format!("{address} user=reader"), SHIFTS, "")
        .await
        .ended(1, "row-level security");
    compare(&cluster, &format!("{address} password=wrong"), SHIFTS, "")
        .await
        .ended(1, "password authentication failed");

    let encrypted = format!("{address} sslmode=require");
    compare(&cluster, &encrypted, SHIFTS, "").await.ended(1, "certificate");
    let trusting = format!("postgres_ca = {:?}\n{SHIFTS}", database.certificate());
    compare(&cluster, &encrypted, &trusting, "").await.ended(0, "0 differences");
}

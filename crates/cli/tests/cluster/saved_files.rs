//! Every command reads files as Windows and editors save them, and no export imports as more access.

use std::fs;

use reqwest::Method;

use crate::harness::Cluster;

/// `text` with CRLF, as Windows saves it in UTF-8 and in UTF-16.
fn saved(text: &str) -> [Vec<u8>; 2] {
    let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    [text.clone().into_bytes(), text.encode_utf16().flat_map(u16::to_le_bytes).collect()]
}

const GRANT: &str = r#"{"op": "grant", "subject": "bo", "action": "read", "resource": "ward/4"}"#;

#[tokio::test]
async fn files_from_windows_take_effect() {
    let cluster = Cluster::start(1).await;
    let leavers = "{\"op\": \"revoke_all\", \"subject\": \"bo\"}\n\n\u{feff}\
                   {\"op\": \"revoke_all\", \"subject\": \"zoë\"}\n";
    let token = cluster.appoint("maria", "--read").await;
    for form in 0..2 {
        let run = async |command: &str, text: &str| {
            fs::write(cluster.dir().join("saved"), &saved(text)[form]).unwrap();
            cluster.inforce(&format!("{command} saved")).run().await.succeeded()
        };
        run("import", "Subject;Action;Resource\nzoë;read;ward/4\n;;\n").await;
        run("import", &format!("\n{GRANT}\n\n")).await;
        assert_eq!(cluster.export().await, ["bo,read,ward/4", "zoë,read,ward/4"]);
        run("apply", leavers).await;
        assert!(cluster.export().await.is_empty());
        run("export --token-file", &format!("{token}\n")).await;
        assert!(run("export --config", "csv = true\n").await.starts_with("reported_"));
    }
    let body = format!("\u{feff}{{\"id\": \"marked\", \"changes\": [{GRANT}]}}");
    let reply = cluster.http(0, Method::POST, "/v1/changes").body(body).send().await.unwrap();
    assert_eq!(reply.status(), 200);
}

#[tokio::test]
async fn a_bad_change_is_named_by_its_line_in_every_form() {
    let cluster = Cluster::start(0).await;
    for bad in [r#"{"op": "suspend"}"#, r#"{"op": "suspend", "subject": 7}"#, r#"{"op" 1}"#] {
        let list = format!("[\n{GRANT},\n{bad}\n]");
        for (command, file) in [
            ("apply -", format!("{GRANT}\n\n{bad}\n{GRANT}\n")),
            ("import -", format!("{GRANT}\n\n{bad}\n{GRANT}\n")),
            ("apply -", format!("{{\"changes\": {list}}}")),
            ("apply -", list),
        ] {
            cluster.inforce(command).feed(&file).await.ended(2, "line 3");
        }
    }
    assert!(cluster.export().await.is_empty());
}

#[tokio::test]
async fn a_report_over_http_is_neither_imported_nor_applied() {
    let (old, new) = tokio::join!(Cluster::start(0), Cluster::start(0));
    old.hospital(&["user:ana treats patient:2"]).await;
    old.run_all(&["grant ana read ward/4", "suspend ana"]).await;
    for (path, command) in
        [("export", "import -"), ("export?store=h", "import -"), ("export?store=h", "apply -")]
    {
        let report = old.http(0, Method::GET, &format!("/v1/{path}")).send().await.unwrap();
        new.inforce(command).feed(&report.text().await.unwrap()).await.ended(2, "it is a report");
    }
}

#[tokio::test]
async fn an_export_that_has_lost_its_end_is_not_imported() {
    let cluster = Cluster::start(0).await;
    cluster.run_all(&["grant ana read ward/41"]).await;
    let export = cluster.inforce("export").run().await.succeeded();
    for lost in 1..=4 {
        fs::write(cluster.dir().join("copy"), &export[..export.len() - lost]).unwrap();
        cluster.inforce("import copy").run().await.ended(2, "the export is incomplete");
    }
    assert_eq!(cluster.export().await, ["ana,read,ward/41"]);
}

#[tokio::test]
async fn no_exported_csv_has_a_formula_and_such_a_name_still_moves() {
    let (old, new) = tokio::join!(Cluster::start(0), Cluster::start(0));
    old.run_all(&["grant ana read =1+1"]).await;
    assert_eq!(old.export().await, ["ana,read,'=1+1"]);
    let export = old.inforce("export").run().await.succeeded();
    assert!(export.starts_with('{'), "{export}");
    new.inforce("import -").feed(&export).await.succeeded();
    let exact = new.http(0, Method::GET, "/v1/export").send().await.unwrap().text().await.unwrap();
    assert_eq!(exact, "reported_subject,action,resource\nana,read,=1+1\n");
}

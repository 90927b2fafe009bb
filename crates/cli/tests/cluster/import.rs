//! `inforce import` and `inforce export`.

use std::fs;

use inforce_api::{Grant, GrantsReader, GrantsWriter};

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, eventually, reader};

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

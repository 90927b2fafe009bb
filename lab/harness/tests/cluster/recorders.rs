//! The parts of `inforce-lab verify`, run one by one as they are on separate machines.

use inforce_local::Port;

use crate::harness::Lab;

#[tokio::test]
async fn records_that_were_made_apart_are_judged_together() {
    let lab = Lab::new().await;
    let cluster = lab.cluster(2).await;
    let port = Port::any().unwrap();
    let wire = port.address();
    let urls: Vec<_> = cluster.nodes().iter().map(|node| format!("--url={}", node.url)).collect();
    let administer = format!(
        "verify administer {} --token-file token --listen {wire} --records all/office --duration 5s",
        urls.join(" ")
    );
    let probe = |server: usize| {
        format!(
            "verify probe --administrator {wire} --cache {} --server {server} --seed {server} --records all/{server}",
            cluster.server(server - 1).cache.display()
        )
    };
    let probes = [probe(1), probe(2)];
    let parts = tokio::join!(lab.run(&administer), lab.run(&probes[0]), lab.run(&probes[1]));
    for part in <[_; 3]>::from(parts) {
        part.succeeded();
    }

    assert!(lab.run("verify judge all").await.succeeded().ends_with("passed\n"));
    let without_the_writes = lab.run("verify judge all/1").await;
    assert!(without_the_writes.stdout.contains("BROKEN: Prefix"));
    assert_eq!(without_the_writes.code, Some(1));
}

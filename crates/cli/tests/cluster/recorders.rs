//! The parts of `inforce verify`, run one by one as they are on separate machines.

use inforce_fleet::Port;

use crate::harness::Cluster;

#[tokio::test]
async fn records_that_were_made_apart_are_judged_together() {
    let (cluster, port) = (Cluster::start(2).await, Port::any().unwrap());
    let wire = port.address();
    let urls: Vec<_> = cluster.nodes().iter().map(|node| format!("--url={}", node.url)).collect();
    let administer = cluster.inforce(&format!(
        "verify administer {} --token-file token --listen {wire} --records all/office --duration 5s",
        urls.join(" ")
    ));
    let probe = |server: usize| {
        cluster.inforce(&format!(
            "verify probe --administrator {wire} --cache {} --server {server} --records all/{server}",
            cluster.server(server - 1).cache.display()
        ))
    };
    let parts = tokio::join!(administer.run(), probe(1).run(), probe(2).run());
    for part in <[_; 3]>::from(parts) {
        part.succeeded();
    }

    assert!(cluster.inforce("verify judge all").run().await.succeeded().ends_with("passed\n"));
    let without_the_writes = cluster.inforce("verify judge all/1").run().await;
    assert!(without_the_writes.stdout.contains("BROKEN: Prefix"));
    assert_eq!(without_the_writes.code, Some(1));
}

//! A disk from a trial on the same machines is one old disk like any other (H1, D8).

use inforce_faults::Wipe;
use inforce_faults::disk::reboot;

use super::copy;
use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, eventually, reader};

#[tokio::test]
async fn one_disk_of_an_earlier_trial_is_repaired_and_stops_no_server() {
    let cluster = Cluster::start(1).await;
    let nodes = cluster.nodes();
    let server = cluster.server(0);
    let image = cluster.dir().join("trial");
    cluster.write([reader("dummy").grant()]).await;
    eventually("it has its record", async || nodes[0].data.join("foundings").exists()).await;
    // Nobody is left to tell the real cluster of the trial.
    server.kill();
    server.wipe().unwrap();
    nodes.iter().for_each(|node| node.kill());
    copy(&nodes[0].data, &image);
    for node in nodes {
        node.wipe().and_then(|()| reboot(node)).and_then(|()| node.start()).unwrap();
    }
    let peers = Vec::from_iter(cluster.node_addresses().iter().map(ToString::to_string));
    let init = cluster.inforce(&format!("init --peer {} --tls", peers.join(",")));
    init.arg(cluster.operator_tls()).run().await.succeeded();
    server.start().unwrap();
    cluster.write([reader("ana").grant()]).await;
    let mut worker = cluster.worker(0);
    assert_eq!(worker.check_waiting(&reader("ana")).await, Allow);

    nodes[0].kill();
    nodes[0].wipe().and_then(|()| reboot(&nodes[0])).unwrap();
    copy(&image, &nodes[0].data);
    nodes[0].start().unwrap();
    cluster.wait_for_node(0).await.unwrap();
    // The server now needs the repaired node.
    nodes[1].kill();
    cluster.write([reader("bo").grant()]).await;
    assert_eq!(worker.check_waiting(&reader("bo")).await, Allow);
    assert_eq!(worker.check_waiting(&reader("dummy")).await, Deny);
}

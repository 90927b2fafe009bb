//! A process that takes another's place inherits none of its promises.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use inforce_api::WriteRequest;
use inforce_faults::Wipe;
use inforce_local::{Config, Fleet, Node, Server};
use inforce_protocol::MAX_LEASE;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, Worker, eventually, reader};

/// N4. The test plays a predecessor at another address, which may grant leases until it lets go.
#[tokio::test]
async fn a_nodes_silence_begins_only_once_it_owns_its_data() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
    })
    .await;
    let node = &cluster.nodes()[0];
    node.stop().await;
    let locks = ["audit", "leases"].map(|name| File::open(node.data.join(name)).unwrap());
    locks.iter().for_each(|it| it.lock().unwrap());
    node.start().unwrap();
    sleep(Duration::from_secs(1)).await;

    let released = Instant::now();
    locks.iter().for_each(|it| it.unlock().unwrap());
    cluster.wait_for_node(0).await.unwrap();
    cluster.write([reader("ana").revoke()]).await;
    assert!(released.elapsed() >= MAX_LEASE, "in force after {:?}", released.elapsed());
}

/// Another cluster under the same authority, whose one node has the name of this cluster's first.
async fn staging_beside(cluster: &Cluster) -> Fleet {
    let dir = cluster.dir().join("staging");
    fs::create_dir_all(dir.join("ca")).unwrap();
    for file in fs::read_dir(cluster.dir().join("ca")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), dir.join("ca").join(file.file_name())).unwrap();
    }
    Fleet::start(Config { dir, nodes: 1, servers: 1, ..cluster.config().clone() }).await.unwrap()
}

/// Restarts a server's agent with `node` as its only `--node`, and waits for a new checkpoint.
async fn point_at(server: &Server, node: &Node, meanwhile: impl AsyncFnOnce()) {
    let checkpoint = server.data.join("checkpoint");
    eventually("there is a checkpoint", async || checkpoint.exists()).await;
    server.stop().await;
    // While it is open, no other file can get its number.
    let old = File::open(&checkpoint).unwrap();
    server.edit_argv(|argv| {
        let flag = argv.iter().position(|it| it == "--node").unwrap();
        argv[flag + 1] = node.address.to_string();
    });
    server.start().unwrap();
    meanwhile().await;
    let is_new = |it: fs::Metadata| it.ino() != old.metadata().unwrap().ino();
    eventually("it is replaced", async || checkpoint.metadata().is_ok_and(is_new)).await;
}

/// C9.
#[tokio::test]
async fn an_agent_follows_only_the_cluster_whose_nodes_it_was_given() {
    let production = Cluster::start(0).await;
    let staging = staging_beside(&production).await;
    let ana = reader("ana");
    staging.client().write(&WriteRequest::new(vec![ana.clone().grant()])).await.unwrap();
    for _ in 0..30 {
        production.write([ana.clone().revoke()]).await;
    }
    let server = staging.server(0);
    let mut worker = Worker::shared(&server.cache);
    assert_eq!(worker.check_waiting(&ana).await, Allow);
    let mut denies = async || assert_eq!(worker.check_waiting(&ana).await, Deny);
    point_at(&server, &production.nodes()[0], &mut denies).await;

    // Another node of the same cluster confirms the checkpoint, which then leads to the rest.
    point_at(&server, &production.nodes()[1], &mut denies).await;
    server.stop().await;
    production.nodes()[1].kill();
    server.start().unwrap();
    denies().await;
    server.stop().await;
    let log = fs::read_to_string(server.log()).unwrap();
    assert_eq!(log.matches("downloaded a snapshot").count(), 2, "{log}");
}

/// Passes every connection on to `node`.
fn forward(listener: TcpListener, node: &Node) {
    let address = node.address.address.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let Ok(mut far) = TcpStream::connect(&address).await else { continue };
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    });
}

/// Listens on one port at 127.0.0.2 and 127.0.0.3.
async fn twin_listeners() -> [TcpListener; 2] {
    loop {
        let first = TcpListener::bind("127.0.0.2:0").await.unwrap();
        let port = first.local_addr().unwrap().port();
        if let Ok(second) = TcpListener::bind(("127.0.0.3", port)).await {
            return [first, second];
        }
    }
}

/// C9. The agent has a file of hosts to itself.
#[tokio::test]
async fn an_agent_follows_the_host_name_that_it_was_given_to_another_cluster() {
    let production = Cluster::start_with(|config| config.nodes = 1).await;
    let staging = staging_beside(&production).await;
    let ana = reader("ana");
    staging.client().write(&WriteRequest::new(vec![ana.clone().grant()])).await.unwrap();
    let [to_staging, to_production] = twin_listeners().await;
    let seed = format!("node-1=seed.test:{}", to_staging.local_addr().unwrap().port());
    forward(to_staging, &staging.nodes()[0]);
    forward(to_production, &production.nodes()[0]);

    let server = staging.server(0);
    let hosts = production.dir().join("hosts");
    let script = r#"mount --bind "$0" /etc/hosts && exec "$@""#;
    let wrapper =
        ["unshare", "--map-root-user", "--mount", "sh", "-c", script, hosts.to_str().unwrap()];
    server.stop().await;
    server.wipe().unwrap();
    server.edit_argv(|argv| {
        let flag = argv.iter().position(|it| it == "--node").unwrap();
        argv[flag + 1] = seed;
        argv.splice(..0, wrapper.map(str::to_owned));
    });
    for (address, answer) in [("127.0.0.2", Allow), ("127.0.0.3", Deny)] {
        fs::write(&hosts, format!("{address} seed.test\n")).unwrap();
        server.start().unwrap();
        assert_eq!(Worker::shared(&server.cache).check_waiting(&ana).await, answer);
        eventually("there is a checkpoint", async || server.data.join("checkpoint").exists()).await;
        server.stop().await;
    }
}

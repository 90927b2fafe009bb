//! Directories that are shared by mistake, read by others, read-only, or emptied by a cleaner.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use reqwest::Method;

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, eventually, http, reader};

const IN_USE: &str = "another process is using";

/// `path` and all below it that its owner's group, or anybody, may use.
fn exposed(path: &Path) -> Vec<PathBuf> {
    let is_exposed = fs::metadata(path).is_ok_and(|it| it.permissions().mode() & 0o077 != 0);
    let below = fs::read_dir(path).into_iter().flatten().flatten();
    below.flat_map(|it| exposed(&it.path())).chain(is_exposed.then(|| path.to_owned())).collect()
}

#[tokio::test]
async fn a_second_agent_with_the_same_data_directory_refuses_to_start() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.server.http = false;
    })
    .await;
    let server = cluster.server(0);
    let second =
        server.argv()[1..].join(" ").replace(server.cache.to_str().unwrap(), "other-cache");
    cluster.inforce(&second).run().await.ended(1, IN_USE);
    cluster.write([reader("ana").grant()]).await;
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);
}

#[tokio::test]
async fn a_second_node_with_the_same_data_directory_touches_nothing_in_it() {
    let cluster = Cluster::start(0).await;
    let node = &cluster.nodes()[0];
    let being_written = node.data.join("audit/draft-a1b2c3");
    fs::write(&being_written, "").unwrap();
    let second = cluster.inforce("node --listen 127.0.0.1:0 --http 127.0.0.1:0 --token-file token");
    second.arg("--tls").arg(&node.tls).arg("--data").arg(&node.data).run().await.ended(1, IN_USE);
    assert!(being_written.exists());
}

#[tokio::test]
async fn whatever_holds_names_is_private() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    cluster.write([reader("ana").grant()]).await;
    cluster.inforce("backup monday").run().await.succeeded();
    eventually("there is a checkpoint", async || server.data.join("checkpoint").exists()).await;

    for name in ["data", "monday"] {
        assert_eq!(exposed(&cluster.dir().join(name)), [] as [PathBuf; 0]);
    }
    assert_eq!(fs::metadata(&server.cache).unwrap().permissions().mode() & 0o777, 0o640);
}

#[tokio::test]
async fn a_deleted_region_is_made_again_and_the_agent_is_not_ready_meanwhile() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    let mut old = cluster.worker(0);
    let ana = reader("ana");
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(old.check_waiting(&ana).await, Allow);

    fs::remove_file(&server.cache).unwrap();
    let ready = http(Method::GET, format!("{}/readyz", server.url.as_ref().unwrap())).send();
    assert!(ready.await.unwrap().status() == 503 || server.cache.exists());
    assert_eq!(cluster.worker(0).check_waiting(&ana).await, Allow);
    cluster.write([ana.clone().revoke()]).await;
    assert_eq!(old.check_waiting(&ana).await, Deny);
}

const WORKERS_MODE: u32 = 0o2710;

/// Stops the server, and gives it a region in a directory that an operator has set up.
async fn move_the_region(cluster: &Cluster) -> PathBuf {
    let server = cluster.server(0);
    let dir = cluster.dir().join("memory");
    let old = server.cache.to_str().unwrap();
    let region = dir.join("cache");
    server.stop().await;
    fs::set_permissions(cluster.dir(), fs::Permissions::from_mode(0o755)).unwrap();
    fs::create_dir(&dir).unwrap();
    fs::set_permissions(&dir, fs::Permissions::from_mode(WORKERS_MODE)).unwrap();
    server.edit_argv(|argv| {
        *argv.iter_mut().find(|word| *word == old).unwrap() = region.display().to_string();
    });
    region
}

async fn assert_its_directory_comes_back(region: &Path) {
    let dir = region.parent().unwrap();
    // The agent may post its notice there while the directory is being emptied.
    while let Err(error) = fs::remove_dir_all(dir) {
        assert_eq!(error.kind(), ErrorKind::DirectoryNotEmpty);
    }
    eventually("there is a new region", async || region.exists()).await;
    assert_eq!(fs::metadata(dir).unwrap().permissions().mode() & 0o7777, WORKERS_MODE);
}

#[tokio::test]
async fn a_deleted_region_directory_comes_back_with_the_mode_that_lets_workers_in() {
    let cluster = Cluster::start(1).await;
    let region = move_the_region(&cluster).await;
    cluster.server(0).start().unwrap();
    eventually("there is a region", async || region.exists()).await;
    assert_its_directory_comes_back(&region).await;
}

#[tokio::test]
async fn a_region_directory_that_is_deleted_during_a_load_comes_back_with_its_mode() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    let region = move_the_region(&cluster).await;
    fs::remove_file(server.data.join("checkpoint")).ok();
    for node in cluster.nodes() {
        node.stop().await;
    }
    server.start().unwrap();
    let posted = || fs::read_dir(region.parent().unwrap()).unwrap().next();
    eventually("the agent has begun to load", async || posted().is_some()).await;
    let restart = async { cluster.nodes().iter().for_each(|node| node.start().unwrap()) };
    tokio::join!(biased; assert_its_directory_comes_back(&region), restart);
}

/// A mount, since permissions do not stop root. Its namespaces take no privilege.
#[tokio::test]
async fn a_node_whose_data_directory_is_read_only_says_so_and_stops_and_the_others_go_on() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes()[0];
    let usual = node.argv();
    let data = node.data.to_str().unwrap();
    node.stop().await;
    let script = r#"mount --bind -o ro "$0" "$0" && exec "$@""#;
    let wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, data];
    node.edit_argv(|argv| drop(argv.splice(..0, wrapper.map(str::to_owned))));
    node.start().unwrap();
    eventually("the node stops", async || !node.is_running()).await;
    let words = node.log_tail();
    assert!(words.contains("Read-only file system") && words.contains(data), "{words}");
    cluster.write([reader("ana").grant()]).await;
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);

    node.edit_argv(|argv| *argv = usual);
    node.start().unwrap();
    cluster.wait_for_node(0).await.unwrap();
}

/// A kubelet makes such a volume, whose group is the only one that an application is sure to be in.
#[tokio::test]
async fn new_directories_pass_on_the_group_of_a_volume_that_has_the_set_group_id_bit() {
    let cluster = Cluster::start(1).await;
    let volume = move_the_region(&cluster).await.with_file_name("");
    fs::set_permissions(&volume, fs::Permissions::from_mode(0o2755)).unwrap();
    let region = volume.join("run/region/cache");
    cluster.server(0).edit_argv(|argv| {
        let old = argv.iter_mut().find(|word| Path::new(word) == volume.join("cache")).unwrap();
        *old = region.display().to_string();
    });
    cluster.server(0).start().unwrap();
    eventually("there is a region", async || region.exists()).await;
    let mode = |dir| fs::metadata(volume.join(dir)).unwrap().permissions().mode() & 0o7777;
    assert_eq!(["run", "run/region"].map(mode), [0o2755, 0o2750]);
}

//! Watches a node's syncs through `syncs.c`. Killing a process leaves its writes in the page cache,
//! so without this no test would notice a missing sync.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use inforce_faults::disk::wipe;
use inforce_local::{Node, Process};

use super::files;
use crate::harness::Cluster;

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/disks/syncs.c");

/// Restarts every node, one at a time and with an empty disk, so that all its syncs are seen.
pub(super) async fn watch(cluster: &Cluster) {
    build(cluster);
    for (index, node) in cluster.nodes().iter().enumerate() {
        restart_watched(cluster, node, &node.data);
        cluster.wait_for_node(index).await.unwrap();
    }
}

pub(super) fn build(cluster: &Cluster) {
    let built =
        Command::new("cc").args(["-shared", "-fPIC", SOURCE, "-o"]).arg(library(cluster)).status();
    assert!(built.unwrap().success());
}

/// Restarts the member that owns `data` as [`watch`] does, once the library is built.
pub(super) fn restart_watched(cluster: &Cluster, member: &Process, data: &Path) {
    preload(cluster, member, data);
    wipe([member], data).and_then(|()| member.start()).unwrap();
}

/// Restarts a node that must keep its disk. What that holds so far counts as synced.
pub(super) fn watch_from_now_on(cluster: &Cluster, node: &Node) {
    build(cluster);
    preload(cluster, node, &node.data);
    for file in files(&node.data).iter().map(|it| fs::metadata(it).unwrap()) {
        fs::write(notes(&node.data).join(file.ino().to_string()), file.len().to_ne_bytes())
            .unwrap();
    }
    node.start().unwrap();
}

/// Kills the member, whose next start will have the library.
fn preload(cluster: &Cluster, member: &Process, data: &Path) {
    fs::create_dir(notes(data)).unwrap();
    let preload = format!("LD_PRELOAD={}", library(cluster).display());
    let prefix = ["env".to_owned(), preload, format!("SYNCS={}", notes(data).display())];
    member.edit_argv(|argv| drop(argv.splice(..0, prefix)));
    member.kill();
}

pub(super) fn set_failing(node: &Node, failing: bool) {
    let flag = notes(&node.data).join("fail");
    if failing { fs::write(flag, "") } else { fs::remove_file(flag) }.unwrap();
}

/// Makes the syncs under `directory` hang, or with none lets them go on.
pub(super) fn set_hanging(node: &Node, dir: Option<&Path>) {
    set_hanging_for(&node.data, dir);
}

/// The same for the member that owns `data`.
pub(super) fn set_hanging_for(data: &Path, dir: Option<&Path>) {
    let flag = notes(data).join("hang");
    match dir {
        Some(dir) => symlink(dir.canonicalize().unwrap(), flag).unwrap(),
        None => fs::remove_file(flag).unwrap(),
    }
}

pub(super) fn slow_down(node: &Node, milliseconds: usize) {
    fs::write(notes(&node.data).join("slow"), vec![0; milliseconds]).unwrap();
}

/// Has the node die after so many more steps of its snapshots, or after so many removals of attachments.
pub(super) fn cut_after(node: &Node, steps: usize, only_removals: bool) {
    let name = if only_removals { "cut-removal" } else { "cut" };
    inforce_files::write(&notes(&node.data).join(name), vec![0; steps]).unwrap();
}

/// Cuts each of a dead member's files back to what was synced, and returns how many bytes went.
pub(super) fn drop_unsynced(data: &Path) -> u64 {
    let drop_tail = |path: PathBuf| {
        let file = File::options().write(true).open(path).unwrap();
        let now = file.metadata().unwrap();
        let note = fs::read(notes(data).join(now.ino().to_string())).unwrap_or_default();
        let synced = note.try_into().map_or(0, u64::from_ne_bytes).min(now.len());
        file.set_len(synced).unwrap();
        now.len() - synced
    };
    files(data).into_iter().map(drop_tail).sum()
}

fn library(cluster: &Cluster) -> PathBuf {
    cluster.dir().join("syncs.so")
}

fn notes(data: &Path) -> PathBuf {
    data.with_extension("syncs")
}

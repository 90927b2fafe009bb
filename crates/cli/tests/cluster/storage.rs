//! What a large state costs a few changes in bytes on disk, and what a node does on its return.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use inforce_api::{NodeState, WriteRequest};
use inforce_faults::Wipe;
use rand::distr::{Alphanumeric, SampleString};
use rustix::process::{Pid, Signal, kill_process};

use crate::backups::{CONFIRMED, restore};
use crate::harness::{Cluster, TIMEOUT, eventually, reader};

const NAME_BYTES: usize = 1_000;

/// The files under a directory, by inode, each with its length. They are kept open, so that no later
/// file can have the same inode. Drafts are left out until they are complete.
#[derive(Default)]
struct Files(BTreeMap<u64, (File, u64)>);

impl Files {
    fn under(directory: &Path) -> Self {
        let mut files = Self::default();
        for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
            let Ok(file) = File::open(entry.path()) else { continue };
            let metadata = file.metadata().unwrap();
            if metadata.is_dir() {
                files.0.extend(Self::under(&entry.path()).0);
            } else if !entry.file_name().to_string_lossy().starts_with("draft-") {
                files.0.insert(metadata.ino(), (file, metadata.len()));
            }
        }
        files
    }

    /// The least that must have been written since `earlier`: the new files, and the others' growth.
    fn bytes_since(&self, earlier: &Self) -> usize {
        let before = |inode| earlier.0.get(inode).map_or(0, |(_, length)| *length);
        let growth = self.0.iter().map(|(inode, (_, length))| length.saturating_sub(before(inode)));
        growth.sum::<u64>() as usize
    }
}

/// Adds names of so many `megabytes`, which compress little. Each megabyte is one request.
pub(crate) async fn grow(cluster: &Cluster, megabytes: usize) {
    for _ in 0..megabytes {
        let grant = |_| reader(Alphanumeric.sample_string(&mut rand::rng(), NAME_BYTES)).grant();
        cluster.write((0..1_000_000 / NAME_BYTES).map(grant)).await;
    }
}

/// Makes small changes until `directory` has had at `least` so many bytes written, and returns those.
async fn written_once_it_is(
    cluster: &Cluster,
    directory: &Path,
    before: &Files,
    least: usize,
) -> usize {
    let written = || Files::under(directory).bytes_since(before);
    eventually("the changes are on disk", async || {
        cluster.write([]).await;
        written() >= least
    })
    .await;
    written()
}

#[tokio::test]
async fn a_checkpoint_has_what_changed_and_not_the_whole_state() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    grow(&cluster, 20).await;
    let data = &cluster.add_servers(1).await.unwrap()[0].data;
    written_once_it_is(&cluster, data, &Files::default(), 10_000_000).await;

    let before = Files::under(data);
    grow(&cluster, 5).await;
    let written = written_once_it_is(&cluster, data, &before, 1_000_000).await;
    assert!(written <= 10_000_000, "a checkpoint of 5 MB of changes took {written} bytes");
}

/// By default the same happens after more changes, which would take longer to make.
#[tokio::test]
async fn a_node_writes_little_for_a_few_changes_to_a_large_state() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.node_args = vec!["--snapshot-every=50".into()];
    })
    .await;
    grow(&cluster, 5).await;
    let data = &cluster.nodes()[0].data;
    let change = async |times| {
        for nth in 0..times {
            let grant = reader("ana");
            cluster.write([if nth % 2 == 0 { grant.grant() } else { grant.revoke() }]).await;
        }
    };
    // So that the import's own snapshots are over.
    change(200).await;
    // Its base is written in the background, which takes seconds on a busy machine.
    let has_draft = || {
        let dirs = fs::read_dir(data).unwrap().flatten();
        let mut files = dirs.flat_map(|dir| fs::read_dir(dir.path())).flatten().flatten();
        files.any(|it| it.file_name().to_string_lossy().starts_with("draft-"))
    };
    eventually("the import's base is written", async || {
        change(50).await;
        !has_draft()
    })
    .await;

    let before = Files::under(data);
    change(200).await;
    // It writes in the background.
    let began = Instant::now();
    while began.elapsed() < TIMEOUT / 2 {
        let written = Files::under(data).bytes_since(&before);
        assert!(written <= 2_000_000, "the node wrote {written} bytes for a few small changes");
        change(2).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// The name of an attachment is random, and stays with its bytes.
#[tokio::test]
async fn a_restore_hands_on_the_base_of_its_backup_and_does_not_write_it_again() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
    })
    .await;
    let node = &cluster.nodes()[0];
    let largest = || {
        let dirs = fs::read_dir(&node.data).unwrap().flatten();
        let files = dirs.flat_map(|dir| fs::read_dir(dir.path())).flatten().flatten();
        let attached =
            files.filter(|it| it.file_name().to_string_lossy().starts_with("attachment"));
        attached.max_by_key(|it| it.metadata().map_or(0, |it| it.len())).unwrap().file_name()
    };
    grow(&cluster, 1).await;
    cluster.inforce("backup monday").run().await.ended(0, "wrote monday");
    let base = largest();
    let grants = cluster.export().await;

    node.kill();
    node.wipe().and_then(|()| node.start()).unwrap();
    restore(&cluster, 0..1, &format!("monday {CONFIRMED}")).run().await.ended(0, "is restored");
    assert_eq!(largest(), base);
    cluster.inforce("release").run().await.succeeded();
    node.restart().unwrap();
    cluster.wait_for_node(0).await.unwrap();
    assert!(cluster.export().await == grants);
}

/// With a large state it would be far behind, and the write would wait for it to catch up. A slow machine
/// may miss that span, so the node returns several times.
#[tokio::test]
async fn a_returning_node_takes_no_write_before_it_is_ready() {
    let cluster = Cluster::start(0).await;
    let request = || WriteRequest::new(vec![reader("ana").grant()]);
    for _ in 0..8 {
        cluster.nodes()[2].restart().unwrap();
        let is_taken = async || cluster.client.write_once(2, &request()).await.is_ok();
        eventually("the node takes a write", is_taken).await;
        let state = cluster.client.only(2).status().await.unwrap().state;
        assert!(state != NodeState::Starting, "the node took a write while it was {state:?}");
    }
}

/// Freeing a large state takes seconds. A stopped heir stands for that, and so nothing here is timed.
#[tokio::test]
async fn a_killed_node_is_replaced_while_its_memory_is_yet_to_be_freed() {
    let cluster = Cluster::start(0).await;
    let node = &cluster.nodes()[0];
    let status = |pid: &str| fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let parent = format!("PPid:\t{}\n", node.pid().unwrap());
    let pids = fs::read_dir("/proc").unwrap().flatten().flat_map(|it| it.file_name().into_string());
    let heirs = Vec::from_iter(pids.filter(|pid| status(pid).contains(&parent)));
    let [heir] = &heirs[..] else { panic!("the node's children are {heirs:?}") };
    let signal = |it| kill_process(Pid::from_raw(heir.parse().unwrap()).unwrap(), it).unwrap();
    let has_memory = || status(heir).contains("VmRSS");
    signal(Signal::STOP);
    eventually("the heir has stopped", async || status(heir).contains("(stopped)")).await;

    node.restart().unwrap();
    let request = WriteRequest::new(vec![reader("ana").grant()]);
    let is_taken = async || cluster.client.write_once(0, &request).await.is_ok();
    eventually("the next process has the ports and the disk", is_taken).await;
    assert!(has_memory(), "{}", status(heir));

    signal(Signal::CONT);
    eventually("the heir has freed the memory", async || !has_memory()).await;
}

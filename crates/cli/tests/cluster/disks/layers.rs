//! Power cuts and damage at each step of a snapshot that is a base and deltas (D12).

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use inforce_api::WriteRequest;
use inforce_faults::Wipe;
use inforce_local::Node;
use rand::distr::{Alphanumeric, SampleString};

use super::{files, syncs};
use crate::backups::{CONFIRMED, restore};
use crate::harness::{Cluster, eventually, reader};

/// A delta and a file of keys each take 3 syncs, and so does the snapshot's own file.
const STEPS: usize = 10;

/// So little of the log is kept that it makes up for no layer.
async fn start(nodes: usize) -> Cluster {
    Cluster::start_with(|config| {
        config.nodes = nodes;
        config.node_args = vec!["--snapshot-every=4".into()];
    })
    .await
}

/// Who must have a grant, and who must not. The fate of an unanswered request is unknown.
#[derive(Default)]
struct Acknowledged {
    granted: BTreeSet<String>,
    revoked: BTreeSet<String>,
}

impl Acknowledged {
    /// Grants 10 kB of new names, and revokes a few, so that a new base is soon due.
    async fn write(&mut self, cluster: &Cluster) -> bool {
        let new = [(); 20].map(|()| Alphanumeric.sample_string(&mut rand::rng(), 500));
        let old = Vec::from_iter((0..15).filter_map(|_| self.granted.pop_first()));
        let grants = new.iter().map(|it| reader(it).grant());
        let changes = grants.chain(old.iter().map(|it| reader(it).revoke()));
        let is_done =
            cluster.client.write_once(0, &WriteRequest::new(changes.collect())).await.is_ok();
        if is_done {
            self.granted.extend(new);
            self.revoked.extend(old);
        }
        is_done
    }

    async fn write_many(&mut self, cluster: &Cluster, count: usize) {
        for _ in 0..count {
            eventually("a write is taken", async || self.write(cluster).await).await;
        }
    }

    async fn check(&self, cluster: &Cluster) {
        let export = cluster.export().await;
        let subjects = export.iter().map(|line| line.split(',').next().unwrap().to_owned());
        let subjects = BTreeSet::from_iter(subjects);
        assert!(!self.granted.is_empty() && !self.revoked.is_empty());
        assert!(subjects.is_superset(&self.granted), "a grant is lost");
        assert!(subjects.is_disjoint(&self.revoked), "a revocation is lost");
    }
}

/// From the smallest to the largest, which is a base.
fn attachments(node: &Node) -> Vec<PathBuf> {
    let logs = fs::read_dir(&node.data).unwrap().map(|it| it.unwrap().path());
    let logs = logs.filter(|it| it.file_name().unwrap().to_string_lossy().starts_with("log-"));
    let mut found = Vec::from_iter(logs.flat_map(|log| files(&log)));
    found.retain(|it| it.file_name().unwrap().to_string_lossy().starts_with("attachment-"));
    found.sort_by_cached_key(|it| fs::metadata(it).map_or(0, |it| it.len()));
    found
}

fn flip_a_bit(file: &File) {
    let middle = file.metadata().unwrap().len() / 2;
    let mut byte = [0];
    file.read_exact_at(&mut byte, middle).unwrap();
    file.write_all_at(&[byte[0] ^ 1], middle).unwrap();
}

/// It has no peer to copy from, so its own files must do.
#[tokio::test]
async fn a_lone_node_loses_nothing_whichever_step_of_a_snapshot_the_power_fails_at() {
    let cluster = start(1).await;
    let node = &cluster.nodes()[0];
    syncs::watch_from_now_on(&cluster, node);
    let mut acknowledged = Acknowledged::default();
    let removals = [0, 1, 3].map(|count| (count, true));
    for (steps, only_removals) in (0..STEPS).map(|count| (count, false)).chain(removals) {
        acknowledged.write_many(&cluster, 1).await;
        syncs::cut_after(node, steps, only_removals);
        eventually("the power fails", async || {
            acknowledged.write(&cluster).await;
            !node.is_running()
        })
        .await;
        syncs::drop_unsynced(&node.data);
        node.start().unwrap();
    }
    acknowledged.check(&cluster).await;
    assert!(!fs::read_to_string(node.log()).unwrap().contains("set aside"));
}

#[tokio::test]
async fn a_layer_that_is_damaged_cut_short_or_gone_is_noticed_and_copied_from_a_peer() {
    let cluster = start(3).await;
    let mut acknowledged = Acknowledged::default();
    let node = &cluster.nodes()[2];
    for round in 0..4 {
        acknowledged.write_many(&cluster, 12).await;
        cluster.inforce(&format!("backup {round}")).run().await.succeeded();
        node.kill();
        let listed =
            fs::read(files(&node.data).iter().rfind(|it| it.ends_with("snapshot")).unwrap());
        assert!(listed.unwrap().windows(6).any(|it| it == b"Layers"));
        let all = attachments(node);
        let open = |path: &PathBuf| File::options().read(true).write(true).open(path).unwrap();
        // A kill may have left one that no snapshot lists, so it is two of them.
        for path in if round == 0 { &all[all.len() - 2..] } else { &all[all.len() / 2..][..2] } {
            match round {
                0 | 1 => flip_a_bit(&open(path)),
                2 => open(path).set_len(1).unwrap(),
                _ => fs::remove_file(path).unwrap(),
            }
        }
        let set_aside = || fs::read_to_string(node.log()).unwrap().matches("set aside").count();
        let before = set_aside();
        node.start().unwrap();
        cluster.wait_for_node(2).await.unwrap();
        assert!(set_aside() > before, "the damage of round {round} went unnoticed");
        for old in fs::read_dir(&node.data).unwrap().flatten() {
            if old.file_name().to_string_lossy().starts_with("damaged-") {
                fs::remove_dir_all(old.path()).unwrap();
            }
        }
    }
    acknowledged.check(&cluster).await;
}

/// A backup may come before the next snapshot has noticed the damage.
#[tokio::test]
async fn a_base_that_goes_bad_under_a_running_node_spoils_no_backup_and_no_restart() {
    let cluster = start(1).await;
    let node = &cluster.nodes()[0];
    let mut acknowledged = Acknowledged::default();
    acknowledged.write_many(&cluster, 30).await;
    // A base that is just being replaced does no harm, so it may take a second try.
    let mut day = 0;
    eventually("the damage is noticed", async || {
        day += 1;
        let base = attachments(node).pop().unwrap();
        File::options().read(true).write(true).open(base).iter().for_each(flip_a_bit);
        cluster.inforce(&format!("backup {day}")).run().await.succeeded();
        fs::read_to_string(node.log()).unwrap().contains("snapshot is unusable")
    })
    .await;
    node.restart().unwrap();
    acknowledged.write_many(&cluster, 9).await;
    acknowledged.check(&cluster).await;

    cluster.inforce("backup wednesday").run().await.succeeded();
    node.kill();
    node.wipe().and_then(|()| node.start()).unwrap();
    restore(&cluster, 0..1, &format!("wednesday {CONFIRMED}")).run().await.succeeded();
    acknowledged.check(&cluster).await;
}

/// Spoils the base of a lone node that has no other snapshot due.
async fn idle_node_with_a_bad_base() -> (Cluster, Acknowledged) {
    let cluster = start(1).await;
    let node = &cluster.nodes()[0];
    let mut acknowledged = Acknowledged::default();
    acknowledged.write_many(&cluster, 12).await;
    node.stop().await;
    node.edit_argv(|it| it.retain(|arg| !arg.starts_with("--snapshot-every")));
    node.start().unwrap();
    acknowledged.write_many(&cluster, 1).await;
    let base = attachments(node).pop().unwrap();
    flip_a_bit(&File::options().read(true).write(true).open(base).unwrap());
    (cluster, acknowledged)
}

async fn starts_from_its_own_disk(cluster: &Cluster, acknowledged: &mut Acknowledged) {
    let node = &cluster.nodes()[0];
    node.start().unwrap();
    eventually("it takes a write", async || {
        assert!(
            !fs::read_to_string(node.log()).unwrap().contains("set aside"),
            "it needs a restore"
        );
        acknowledged.write(cluster).await
    })
    .await;
    acknowledged.check(cluster).await;
}

#[tokio::test]
async fn a_lone_node_replaces_a_bad_base_before_it_stops() {
    let (cluster, mut acknowledged) = idle_node_with_a_bad_base().await;
    cluster.nodes()[0].stop().await;
    starts_from_its_own_disk(&cluster, &mut acknowledged).await;
}

#[tokio::test]
async fn a_lone_node_that_is_idle_replaces_a_bad_base_and_can_then_be_killed() {
    let (cluster, mut acknowledged) = idle_node_with_a_bad_base().await;
    let node = &cluster.nodes()[0];
    let base = attachments(node).pop().unwrap();
    eventually("it is replaced", async || !base.exists()).await;
    node.kill();
    starts_from_its_own_disk(&cluster, &mut acknowledged).await;
}

/// Spoils each file of a lone node whose name has `part`, in one way after another, and restarts it.
async fn loses_nothing_to_bad(part: &str) {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let node = &cluster.nodes()[0];
    let mut acknowledged = Acknowledged::default();
    let first = WriteRequest::new(vec![reader("ana").grant()]);
    let send_first = async || cluster.client.write_once(0, &first).await.is_ok();
    eventually("it is taken", send_first).await;
    cluster.write([reader("ana").revoke()]).await;
    acknowledged.revoked.insert("ana".into());
    for round in 0..3 {
        acknowledged.write_many(&cluster, 2).await;
        cluster.inforce(&format!("backup {round}")).run().await.succeeded();
        let mut spoilt = files(&node.data);
        spoilt.retain(|it| it.to_string_lossy().contains("/log-"));
        spoilt.retain(|it| it.file_name().unwrap().to_string_lossy().contains(part));
        assert!(!spoilt.is_empty());
        for path in spoilt {
            let file = File::options().read(true).write(true).open(&path).unwrap();
            match round {
                0 => flip_a_bit(&file),
                1 => file.set_len(1).unwrap(),
                _ => fs::remove_file(path).unwrap(),
            }
        }
        // A retry must still be known for one.
        eventually("the retry is answered", send_first).await;
        acknowledged.write_many(&cluster, 1).await;
        node.stop().await;
        starts_from_its_own_disk(&cluster, &mut acknowledged).await;
    }
    eventually("the retry is answered", send_first).await;
    acknowledged.check(&cluster).await;
}

#[tokio::test]
async fn a_lone_node_loses_nothing_to_bad_files_of_keys() {
    loses_nothing_to_bad("attachment-").await;
}

#[tokio::test]
async fn a_lone_node_loses_nothing_to_a_bad_log() {
    loses_nothing_to_bad(".wal").await;
}

#[tokio::test]
async fn a_lone_node_loses_nothing_to_a_bad_format_file() {
    loses_nothing_to_bad("format").await;
}

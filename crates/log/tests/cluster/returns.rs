//! What a leader that was stopped fetches when it returns.

use std::fs::File;
use std::os::unix::fs::MetadataExt;

use crate::harness::{Cluster, files, name, unique_command, until};

/// Stops every node, and returns the one that led. If it `has_a_tail`, its last entry is on no other.
async fn stop_all(cluster: &Cluster, has_a_tail: bool) -> usize {
    for _ in 0..5 {
        cluster.agree(0..3).await;
        let leader = cluster.leader(0).await;
        let log = cluster.log(leader);
        log.backup().await.unwrap();
        cluster.stop((leader + 1) % 3).await;
        cluster.stop((leader + 2) % 3).await;
        let is_ahead = || {
            let status = log.status();
            status.replicated.get(&name(leader)) > Some(&status.committed)
        };
        if has_a_tail {
            tokio::select! {
                _ = log.propose(unique_command()) => {}
                () = until("the entry is appended", is_ahead) => {}
            }
        }
        let is_as_wanted = is_ahead() == has_a_tail;
        cluster.stop(leader).await;
        if is_as_wanted {
            return leader;
        }
        // It gave up its term before the entry came.
        (0..3).for_each(|node| cluster.boot(node));
    }
    panic!("the leader never had the log that this test needs");
}

async fn return_after_an_election(has_a_tail: bool) {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 100).await;
    let leader = stop_all(&cluster, has_a_tail).await;
    let snapshot = files(&cluster.data(leader)).into_iter().find(|it| it.ends_with("snapshot"));
    let snapshot = File::open(snapshot.unwrap()).unwrap();

    let others = [(leader + 1) % 3, (leader + 2) % 3];
    others.iter().for_each(|&node| cluster.boot(node));
    cluster.agree(others).await;
    cluster.write(others[0], 5).await;
    cluster.boot(leader);
    cluster.agree(0..3).await;
    assert!(snapshot.metadata().unwrap().nlink() > 0, "it has fetched the whole state again");
}

#[tokio::test]
async fn a_leader_whose_entries_were_all_committed_keeps_its_snapshot() {
    return_after_an_election(false).await;
}

/// A leader that is killed under load always has such an entry.
#[tokio::test]
async fn a_leader_with_an_uncommitted_entry_keeps_its_snapshot() {
    return_after_an_election(true).await;
}

//! A request that is logged in pieces applies whole and once, whatever happens between them.

use std::cell::Cell;
use std::time::Duration;

use inforce_api::{
    AuditQuery, Change, ChangesReply, Grant, Precondition, ProblemKind, WriteRequest,
};
use inforce_faults::{Flow, Wipe};
use inforce_protocol::Position;
use serde_json::json;

use crate::backups::{CONFIRMED, restore};
use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, TIMEOUT, eventually, reader};

const CHANGES: usize = 12_000;

/// A stage takes several round trips between the nodes, so this keeps it open for about a second.
const DELAY: Duration = Duration::from_millis(100);

async fn start(node_args: &[&str]) -> Cluster {
    Cluster::start_with(|config| {
        config.servers = 1;
        config.proxied_nodes = true;
        config.node_args = node_args.iter().map(ToString::to_string).collect();
    })
    .await
}

fn nurse(round: usize, nth: usize) -> Grant {
    reader(format!("nurse-{round}-{nth}"))
}

fn hiring(round: usize) -> WriteRequest {
    WriteRequest::new((0..CHANGES).map(|nth| nurse(round, nth).grant()).collect())
}

impl Cluster {
    async fn leader_index(&self) -> usize {
        let leader = self.leader().await.unwrap();
        self.nodes().iter().position(|it| it.name == leader.name).unwrap()
    }

    /// Runs `write`, and `meanwhile` once some of its pieces have committed. The server must never
    /// show a part of the round's [`hiring`].
    async fn inside_a_stage<T, U>(
        &self,
        round: usize,
        write: impl Future<Output = T>,
        meanwhile: impl Future<Output = U>,
    ) -> (T, U) {
        let leader = self.client.only(self.leader_index().await);
        let committed = async || leader.status().await.unwrap().committed;
        let before = self.write([]).await.position;
        self.network.set_where(|_, _| true, Flow::Delayed(DELAY));
        let mut worker = self.worker(0);
        let is_done = Cell::new(false);
        let checks = async {
            let mut ends = [nurse(round, 0), nurse(round, CHANGES - 1)];
            while !is_done.get() {
                let answers = (worker.check(&ends[0]).await, worker.check(&ends[1]).await);
                assert_ne!(answers, (Allow, Deny), "a check saw half a request");
                ends.reverse();
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        };
        let meanwhile = async {
            eventually("pieces commit", async || committed().await.0 > before.0 + 5).await;
            let outcome = meanwhile.await;
            self.network.heal();
            outcome
        };
        let both = async { (tokio::join!(write, meanwhile), is_done.set(true)).0 };
        tokio::join!(both, checks).0
    }

    /// Sends it to this node first, and then to any, for its outcome and its receipt.
    async fn insist(&self, node: usize, request: &WriteRequest) -> ChangesReply {
        _ = self.client.write_once(node, request).await;
        self.client.clone().with_timeout(TIMEOUT).write_with_receipt(request).await.unwrap()
    }

    /// Every node has the request once in its trail, and answers a retry with that position.
    async fn assert_applied_once(&self, request: &WriteRequest, position: Position) {
        for node in 0..self.nodes().len() {
            self.wait_for_node(node).await.unwrap();
            let client = self.client.only(node);
            assert_eq!(client.write(request).await.unwrap().position, position);
            let entries = client.audit(&AuditQuery::default()).await.unwrap().entries;
            let entries = entries.into_iter().filter(|it| it.id.as_ref() == Some(&request.id));
            let entries = Vec::from_iter(entries.map(|it| (it.position, it.change_count)));
            assert_eq!(entries, [(position, CHANGES)]);
            assert!(client.verify_audit(None).await.unwrap().faults.is_empty());
        }
    }
}

#[tokio::test]
async fn a_lock_out_passes_a_staged_request_whose_receipt_and_watch_are_as_for_any_other() {
    let cluster = start(&[]).await;
    for round in 0.. {
        let before = cluster.write([nurse(round, 7).grant()]).await.position;
        let request = hiring(round);
        let lock_out = cluster.write([Change::Suspend { subject: nurse(round, 9).subject }]);
        let (reply, lock_out) =
            cluster.inside_a_stage(round, cluster.insist(0, &request), lock_out).await;
        // On a busy machine the request can be done before the lock-out is sent.
        if lock_out.position > reply.write.position {
            assert!(round < 5, "no lock-out passes a staged request");
            continue;
        }
        for node in 0..3 {
            let retry = cluster.client.only(node).write_with_receipt(&request).await.unwrap();
            let receipt = json!(retry);
            assert_eq!(receipt["changed"], CHANGES - 1, "{receipt}");
            assert_eq!(receipt["unchanged"], json!([7]));
            assert_eq!(receipt["still_denied"][0]["change"], 9);
        }
        let mut watch = cluster.client.watch(Some(lock_out.position)).await.unwrap();
        let entry = watch.next().await.unwrap();
        assert_eq!(
            (entry.position, entry.changes),
            (reply.write.position, request.changes.clone())
        );
        assert!(reply.write.position.0 > before.0 + 10, "it was not staged");
        return cluster.assert_applied_once(&request, reply.write.position).await;
    }
}

#[tokio::test]
async fn a_precondition_is_judged_at_the_position_of_the_last_piece() {
    let cluster = start(&[]).await;
    for round in 0..5 {
        cluster.write([reader("chief").grant()]).await;
        let must: Precondition = serde_json::from_value(
            json!({"must": "exist", "subject": "chief", "action": "read", "resource": "ward/4"}),
        )
        .unwrap();
        let request = WriteRequest { preconditions: vec![must], ..hiring(round) };
        let revoke = cluster.write([reader("chief").revoke()]);
        match cluster.inside_a_stage(round, cluster.client.write(&request), revoke).await {
            (Ok(reply), revoked) => assert!(reply.position < revoked.position),
            (Err(error), _) => {
                assert_eq!(error.kind(), Some(ProblemKind::PreconditionFailed));
                return assert_eq!(cluster.export().await.len(), round * CHANGES);
            }
        }
    }
    panic!("no revocation passes a staged request");
}

#[tokio::test]
async fn a_request_outlives_its_leader_its_sender_and_a_hand_over() {
    let cluster = start(&[]).await;
    for (round, victim) in ["leader", "sender", "leader, gently"].into_iter().enumerate() {
        let leader = cluster.leader_index().await;
        let sender = (leader + 1) % 3;
        let node = &cluster.nodes()[if victim == "sender" { sender } else { leader }];
        let fault = async {
            if victim == "leader, gently" {
                node.stop().await;
            } else {
                node.kill();
            }
        };
        let request = hiring(round);
        let (reply, ()) =
            cluster.inside_a_stage(round, cluster.insist(sender, &request), fault).await;
        node.start().unwrap();
        cluster.assert_applied_once(&request, reply.write.position).await;
        assert_eq!(cluster.export().await.len(), (round + 1) * CHANGES, "{victim}");
    }
}

#[tokio::test]
async fn nodes_go_on_from_snapshots_that_were_taken_inside_a_stage() {
    let cluster = start(&["--snapshot-every", "3"]).await;
    let follower = &cluster.nodes()[(cluster.leader_index().await + 1) % 3];
    let empty_a_disk = || {
        follower.kill();
        follower.wipe().and_then(|()| follower.start()).unwrap();
    };
    let cut_the_power = || {
        cluster.nodes().iter().for_each(|node| node.kill());
        cluster.nodes().iter().for_each(|node| node.start().unwrap());
    };
    for (round, fault) in [&empty_a_disk as &dyn Fn(), &cut_the_power].into_iter().enumerate() {
        let request = hiring(round);
        let write = cluster.insist(cluster.leader_index().await, &request);
        let (reply, ()) = cluster.inside_a_stage(round, write, async { fault() }).await;
        cluster.assert_applied_once(&request, reply.write.position).await;
    }
    assert_eq!(cluster.export().await.len(), 2 * CHANGES);
}

#[tokio::test]
async fn a_backup_from_inside_a_stage_has_none_of_the_request_and_the_archive_has_all() {
    let cluster = start(&[]).await;
    let _archiver = cluster.archiver().await;
    for round in 0..5 {
        let request = hiring(round);
        // One takes about as long as the stage, so they overlap, and go the shorter way.
        let leader = cluster.leader_index().await;
        let url = &cluster.nodes()[leader].url;
        let first_inside = cluster.write([]).await.position.0 + 15;
        let taken = Cell::new(None);
        let back_up = async |first: u32| {
            tokio::time::sleep(first * 2 * DELAY).await;
            for nth in (first..).step_by(4).take_while(|_| taken.get().is_none()) {
                let command = format!("backup {round}-{nth}.bak --json --url {url}");
                let position = cluster.inforce(&command).run().await.json()["position"].as_u64();
                let inside = position.filter(|&it| it >= first_inside).map(|it| (it, nth));
                taken.set(taken.get().into_iter().chain(inside).min());
            }
        };
        let backups = futures_util::future::join_all((0..4).map(back_up));
        let send = async {
            tokio::time::sleep(3 * DELAY).await;
            cluster.insist((leader + 1) % 3, &request).await
        };
        let write = async { tokio::join!(send, backups).0 };
        let is_taken = eventually("a backup is taken", async || taken.get().is_some());
        let (reply, ()) = cluster.inside_a_stage(round, write, is_taken).await;
        let (position, nth) = taken.get().unwrap();
        // The stage has over 25 entries, so these are within it.
        if !(1..=25).contains(&reply.write.position.0.saturating_sub(position)) {
            continue;
        }
        cluster.wait_for_archive().await;
        for (flags, rounds) in [("--replay", round + 1), ("", round)] {
            cluster.lose_every_disk();
            restore(&cluster, 0..3, &format!("{round}-{nth}.bak {flags} {CONFIRMED}"))
                .run()
                .await
                .succeeded();
            cluster.inforce("release").run().await.succeeded();
            assert_eq!(cluster.export().await.len(), rounds * CHANGES, "{flags}");
        }
        let again = cluster.insist(0, &request).await;
        assert_eq!(json!(again)["changed"], CHANGES);
        return assert_eq!(cluster.worker(0).check_waiting(&nurse(round, 1)).await, Allow);
    }
    panic!("no backup is taken inside a stage");
}

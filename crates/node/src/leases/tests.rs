//! When a node grants its first lease, which time that carries, and when it takes the leader's word.

use std::cell::Cell;
use std::pin::pin;

use inforce_link::{Authority, Credentials, Identity};
use inforce_log::WallClock;
use inforce_protocol::ClockSetting::Steady;
use inforce_protocol::node::{Closed, Grantor};
use inforce_protocol::{
    Author, Incarnation, MAX_LEASE, NodeHolds, RelayId, RelayRequest, Report, Roster, ToNode, Vouch,
};
use tokio::runtime::Builder;

use super::*;

impl Leases {
    /// As if the node had just started, it grants nothing until it is given a read index again.
    pub(crate) fn start_again(&self) {
        self.granting.update(|grantor, now| *grantor = Grantor::new(now, self.name));
    }

    /// As if the node had yet to load its state. That lasts until it applies an entry.
    pub(crate) fn forget_members(&self) {
        self.cluster.membership.send_replace(Arc::default());
    }
}

fn name(nth: usize) -> NodeName {
    format!("node-{nth}").parse().unwrap()
}

/// The time in the lease that the node grants, if it grants one.
fn lease(leases: &Leases) -> Option<u64> {
    let report = Report {
        incarnation: Incarnation([1; 16]),
        nonce: 0,
        applied: Default::default(),
        census: Default::default(),
        half_have: Default::default(),
        head: Default::default(),
    };
    let request = RelayRequest {
        report,
        id: Default::default(),
        follows: 0,
        origin: None,
        length: MAX_LEASE,
    };
    let relay = RelayId::Node(name(0));
    let hear =
        |grantor: &mut Grantor, now| grantor.hear(now, relay, None, &ToNode::Request(request));
    let grant = leases.granting.update(hear)?;
    grant.lease.map(|_| grant.unix_ms)
}

/// This node's clock is a minute behind, as are those that it hears before the last.
#[test]
fn the_first_lease_waits_for_a_majoritys_clocks_and_carries_the_right_ones_time() {
    let data = tempfile::tempdir().unwrap();
    let tls = data.path().join("tls");
    let authority = Authority::create(data.path()).unwrap();
    authority.issue(&Identity::Node(name(0)), Authority::DEFAULT_LIFETIME, &tls).unwrap();
    let runtimes = Runtimes::start().unwrap();
    for (nodes, is_replaying) in [1, 3, 5].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let dialer = Dialer::new(Credentials::load(&tls).unwrap(), Vec::new());
        let lock = tempfile::tempfile().unwrap();
        let leases = start(name(0), data.path(), lock, &dialer, &runtimes, Steady);
        let roster = Roster((0..nodes).map(name).collect());
        let membership = Arc::new(Membership { roster, ..Membership::default() });
        let mut head = Head { history: Default::default(), membership };
        head.history.append(Author::Leader { term: 1, run_id: 1 });
        if is_replaying {
            leases.confirm_read_index(head.history.position());
            leases.advance(&head, &Rosters::default(), Some(FoundingRecord::of(&head)), true);
        } else {
            leases.advance(&head, &Rosters::default(), Some(FoundingRecord::of(&head)), true);
            leases.confirm_read_index(head.history.position());
        }

        let right = WallClock::local_ms() + 60_000;
        for peer in 1..=nodes / 2 {
            assert_eq!(lease(&leases), None, "{peer} of {nodes} clocks are heard");
            let unix_ms = if peer == nodes / 2 { right } else { WallClock::local_ms() };
            leases.hear_clock(name(peer), unix_ms);
        }
        let unix_ms = lease(&leases).expect("a majority's clocks are heard");
        // Leases count on from the time in whole milliseconds.
        assert!(nodes == 1 || unix_ms + 10 >= right, "a right clock has passed the lease's time");
    }
}

/// This node's clock is an hour behind, and it has just started.
#[test]
fn a_token_is_refused_until_a_majoritys_clocks_are_heard_and_then_goes_by_the_latest() {
    let data = tempfile::tempdir().unwrap();
    let tls = data.path().join("tls");
    let authority = Authority::create(data.path()).unwrap();
    authority.issue(&Identity::Node(name(0)), Authority::DEFAULT_LIFETIME, &tls).unwrap();
    let runtimes = Runtimes::start().unwrap();
    let dialer = Dialer::new(Credentials::load(&tls).unwrap(), Vec::new());
    let lock = tempfile::tempfile().unwrap();
    let leases = start(name(0), data.path(), lock, &dialer, &runtimes, Steady);
    let roster = Roster((0..3).map(name).collect());
    let membership = Arc::new(Membership { roster, ..Membership::default() });
    leases.advance(
        &Head { history: Default::default(), membership },
        &Rosters::default(),
        None,
        true,
    );

    let right = WallClock::local_ms() + 3_600_000;
    let [expired, lasting] = [right, right + 3_600_000].map(Some);
    assert_eq!(leases.admit_until(lasting), Err(Refusal::NoTime));
    assert_eq!(leases.admit_until(None), Ok(()), "the root token needs no clock");

    leases.hear_clock(name(1), right);
    assert!(!leases.is_granting());
    assert_eq!(leases.admit_until(lasting), Ok(()));
    assert_eq!(leases.admit_until(expired), Err(Refusal::NoTime));
}

/// Gossip and Raft have links of their own, so the word may come before the leader is known.
#[test]
fn a_leaders_word_counts_although_it_came_before_the_node_knew_who_leads() {
    let data = tempfile::tempdir().unwrap();
    let tls = data.path().join("tls");
    let authority = Authority::create(data.path()).unwrap();
    authority.issue(&Identity::Node(name(0)), Authority::DEFAULT_LIFETIME, &tls).unwrap();
    let runtimes = Runtimes::start().unwrap();
    let dialer = Dialer::new(Credentials::load(&tls).unwrap(), Vec::new());
    let lock = tempfile::tempfile().unwrap();
    let leases = start(name(0), data.path(), lock, &dialer, &runtimes, Steady);
    leases.hear_finding(name(1), Position(7));

    let leader = Cell::new(None);
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(async {
        let mut waiting = pin!(leases.once_in_force_at(|| leader.get(), Position(7)));
        timeout(MAX_LEASE, &mut waiting).await.expect_err("nobody is known to lead");
        leader.set(Some(name(1)));
        timeout(Duration::from_millis(100), waiting).await.expect("the write is in force");
    });
}

/// H4. A server may reach no other.
#[test]
fn the_founding_wait_does_not_run_while_a_new_node_is_still_starting() {
    let data = tempfile::tempdir().unwrap();
    let tls = data.path().join("tls");
    let authority = Authority::create(data.path()).unwrap();
    authority.issue(&Identity::Node(name(0)), Authority::DEFAULT_LIFETIME, &tls).unwrap();
    let runtimes = Runtimes::start().unwrap();
    let dialer = Dialer::new(Credentials::load(&tls).unwrap(), Vec::new());
    let lock = tempfile::tempfile().unwrap();
    let leases = start(name(0), data.path(), lock, &dialer, &runtimes, Steady);
    assert!(!leases.are_all_granting());

    let roster = Roster((0..3).map(name).collect());
    let membership = Arc::new(Membership { roster, ..Membership::default() });
    leases.advance(
        &Head { history: Default::default(), membership },
        &Rosters::default(),
        None,
        true,
    );
    leases.granting.update(|grantor, _| grantor.confirm_read_index(Position::ZERO));
    assert!(leases.are_all_granting(), "a dead node is waited for");
    for granting in [false, true] {
        leases.peers.keep_hearing(name(2), Service { granting, ..leases.service() });
        assert_eq!(leases.are_all_granting(), granting);
    }
}

/// L6. A node that lags learns from the leader that a write is in force, before it has heard the vouches.
#[test]
fn a_receipt_waits_for_a_majoritys_word_on_holds_and_is_clean_only_if_that_is_sure() {
    let data = tempfile::tempdir().unwrap();
    let tls = data.path().join("tls");
    let authority = Authority::create(data.path()).unwrap();
    authority.issue(&Identity::Node(name(0)), Authority::DEFAULT_LIFETIME, &tls).unwrap();
    let runtimes = Runtimes::start().unwrap();
    let dialer = Dialer::new(Credentials::load(&tls).unwrap(), Vec::new());
    let lock = tempfile::tempfile().unwrap();
    let leases = start(name(0), data.path(), lock, &dialer, &runtimes, Steady);
    let mut rosters = Rosters::default();
    rosters.change(Position::ZERO, Roster((0..3).map(name).collect()));
    let mut head = Head::default();
    leases.advance(&head, &rosters, None, false);
    head.history.append(Author::Leader { term: 1, run_id: 1 });
    let write = head.history.position();
    let say = |peer, has_holders, unsure_upto| {
        let news = NodeHolds { has_holders, unsure_upto, ..NodeHolds::default() };
        let mut tally = leases.cluster.tally.lock();
        tally.closings.hear(clock::now(), name(peer), &news);
        leases.cluster.holds.note(&news, false);
        tally.hear(name(peer), Vouch { mark: head.history.mark(), ..Vouch::default() });
    };

    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(async {
        let receipt = || leases.await_holds(write, tokio::time::Instant::now() + HOLDS_TIMEOUT);
        let unsure = Closed { is_unsure: true, ..Closed::default() };
        say(1, false, Position::ZERO);
        assert_eq!(timeout(Duration::ZERO, receipt()).await, Ok(Some(unsure)), "no holds, no wait");

        say(1, true, Position::ZERO);
        assert_eq!(receipt().await, None);
        let mut waiting = pin!(receipt());
        timeout(HOLDS_TIMEOUT / 2, &mut waiting).await.expect_err("one node is no majority");
        say(2, true, Position::ZERO);
        assert_eq!(waiting.await, Some(Closed::default()));

        say(2, true, write);
        assert_eq!(receipt().await, Some(Closed { unheard: 1, ..unsure }));
    });
}

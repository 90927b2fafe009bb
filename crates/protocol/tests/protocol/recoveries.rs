//! Ways in which a cache was once found stuck, blamed unfairly, or let in again while slow.

use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::cache::{Effect, Reload, Replica};
use inforce_protocol::node::Grantor;
use inforce_protocol::{
    ASKS_WITHIN, Author, FoundingRecord, Head, Incarnation, LeaseLength, LeaseReply, MAX_LEASE,
    Moment, NodeReply, Position, Report, ToFeeder, Withheld,
};

use crate::stage::{LEASE, ROUND, Stage, log_of, node, request, roster, server};

/// No range would tell it: the new log has not got as far as the cache's position.
#[test]
fn a_cache_from_another_history_reloads_although_it_is_called_behind() {
    let mut stage = Stage::with_cache(log_of(50, 8).remove(50), LeaseLength::DEFAULT);
    set_the_pace(&mut stage, 1);
    stage.wait(ROUND);

    let replies = stage.grant();
    assert!(replies.iter().all(|(_, reply)| reply.floor == Err(Withheld::Behind)));
    stage.deliver(replies);
    assert_eq!(stage.effects.last(), Some(&Effect::Reload(Reload::Foreign)));
}

/// The restored log ends before the oldest era that the cache remembers.
#[test]
fn a_cache_from_another_history_reloads_however_many_elections_it_has_seen() {
    let mut head = log_of(50, 8).remove(50);
    (2..1_000).for_each(|term| head.history.append(Author::Leader { term, run_id: 8 }));
    let mut stage = Stage::with_cache(head, LeaseLength::DEFAULT);
    stage.renew();
    assert_eq!(stage.effects.last(), Some(&Effect::Reload(Reload::Foreign)));
}

/// A cache of a history that was restored from the nodes' at position 1, or the other way round.
fn beside_a_restore(is_cache_restored: bool) -> Stage {
    let mut head = log_of(1, 7).remove(1);
    let mut restored = head.history.restored(5, 0);
    if is_cache_restored {
        Arc::make_mut(&mut head.membership).replace([head.history.origin()]);
        head.history = restored;
        return Stage::with_cache(head, LeaseLength::DEFAULT);
    }
    let mut stage = Stage::with_cache(head, LeaseLength::DEFAULT);
    restored.append(Author::Leader { term: 2, run_id: 8 });
    stage.nodes[2].advance(stage.now, restored);
    stage
}

fn may_load(stage: &Stage, head: &Head) -> bool {
    stage.foundings.allows(head.history.origin())
}

fn has_reloaded(stage: &Stage) -> bool {
    stage.effects.iter().any(|it| matches!(it, Effect::Reload(_)))
}

#[test]
fn a_cache_never_goes_back_to_an_earlier_history_even_with_other_seeds() {
    let mut stage = beside_a_restore(true);
    stage.renew();
    assert!(!has_reloaded(&stage) && stage.check().is_none());
    assert_eq!(stage.cache.feeder(), None);

    stage.foundings.move_away();
    assert!(!may_load(&stage, &stage.log[1]));
}

#[test]
fn a_cache_leaves_for_a_later_history_that_is_ahead_and_then_loads_no_earlier_one() {
    let mut stage = beside_a_restore(false);
    stage.renew();
    assert!(has_reloaded(&stage));
    assert!(!may_load(&stage, stage.cache.head()));
}

/// The heads of a log that was restored at `unix_ms`, from a backup of position 1.
fn restored_log(id: u64, unix_ms: u64) -> Vec<Head> {
    let mut log = log_of(1, 7);
    let mut head = log[1].clone();
    head.history = head.history.restored(id, unix_ms);
    for _ in 0..3 {
        head.history.append(Author::Leader { term: 2, run_id: id });
        log.push(head.clone());
    }
    log
}

/// Nodes that hold `log` take the others' place. Returns those others.
fn replace_nodes(stage: &mut Stage, log: Vec<Head>) -> [Grantor; 3] {
    stage.log = log;
    let new = [(); 3].map(|()| Grantor::new(Moment::ZERO));
    let old = std::mem::replace(&mut stage.nodes, new);
    let read_index = stage.commit();
    stage.nodes.iter_mut().for_each(|it| it.confirm_read_index(read_index));
    old
}

/// The cache gets a new link to each node, and is answered on each.
fn reconnect(stage: &mut Stage) {
    for number in 0..3 {
        stage.tell_cache(|cache, _| cache.disconnected(node(number)));
        stage.tell_cache(|cache, now| cache.connected(now, node(number)));
    }
    stage.renew();
}

/// A cache follows a history that is dated 2,000. A restore that is dated `unix_ms` replaces it,
/// answers the cache, and puts a change in force. Then the old nodes return, and a check is made.
fn check_after_old_nodes_return(unix_ms: u64) -> Option<Position> {
    let old_log = restored_log(5, 2_000);
    let mut stage = Stage::with_cache(old_log[2].clone(), LeaseLength::DEFAULT);
    replace_nodes(&mut stage, old_log);
    stage.renew();
    assert_eq!(stage.check(), Some(Position(2)));

    stage.wait(MAX_LEASE);
    let old_nodes = replace_nodes(&mut stage, restored_log(6, unix_ms));
    reconnect(&mut stage);
    let revocation = stage.commit();
    stage.wait(MAX_LEASE);
    assert_eq!(stage.in_force(), revocation);
    assert_eq!(stage.check(), None);

    stage.nodes = old_nodes;
    reconnect(&mut stage);
    stage.check()
}

#[test]
fn old_nodes_that_return_after_a_restore_get_no_answer_from_a_cache_that_heard_the_new() {
    assert_eq!(check_after_old_nodes_return(3_000), None);
}

/// Most clocks were wrong at one of the two foundings, and no server had reached the new nodes.
#[test]
fn nor_do_they_after_a_misdated_restore() {
    let answer = check_after_old_nodes_return(1_000);
    assert_eq!(answer, None, "the cache answers from the old history");
}

/// The cache has known only the new history, and the old one is dated later.
#[test]
fn a_cache_takes_no_history_for_the_right_one_by_its_date() {
    let new = restored_log(6, 1_000).remove(2);
    let old_log = restored_log(5, 2_000);
    let old = old_log[2].clone();
    let mut stage = Stage::with_cache(new.clone(), LeaseLength::DEFAULT);
    replace_nodes(&mut stage, old_log);
    stage.renew();
    assert!(has_reloaded(&stage) && !may_load(&stage, &old) && !may_load(&stage, &new));

    stage.show(FoundingRecord {
        history: new.history.origin(),
        replaces: vec![old.history.origin()],
    });
    assert!(may_load(&stage, &new) && !may_load(&stage, &old));
}

/// Nodes 0 and 1 answer the cache's last request through the feed.
fn relay_once(stage: &mut Stage) {
    let request = stage.effects.iter().rev().find_map(|effect| match effect {
        Effect::Report(ToFeeder::Renew(request)) => Some(*request),
        _ => None,
    });
    let grants = Vec::from_iter(request.into_iter().flat_map(|request| {
        [0, 1].map(|number| NodeReply {
            node: node(number),
            reply: stage.nodes[number].request(stage.now, server("ward"), request),
        })
    }));
    stage.tell_cache(|cache, now| cache.grants(now, &grants));
}

/// For `span`, nodes 0 and 1 grant through the feed, and every node answers what it is asked directly.
fn relay_from_two_nodes(stage: &mut Stage, span: Duration) {
    let end = stage.now + span;
    while stage.now < end {
        relay_once(stage);
        stage.renew();
        stage.wait(Duration::from_millis(10));
    }
}

/// Old nodes feed the cache. Node 2 was starting when the cache linked to it, and has been for
/// longer than the longest lease.
fn beside_a_starting_node() -> Stage {
    let mut stage = Stage::new();
    stage.grant();
    let head = stage.cache.head().clone();
    stage.cache = Replica::new(stage.now, Moment::ZERO, Incarnation([1; 16]), None, head);
    stage.nodes[2] = Grantor::new(stage.now);
    reconnect(&mut stage);
    relay_from_two_nodes(&mut stage, MAX_LEASE);
    assert_eq!(stage.check(), Some(Position(1)));
    stage
}

/// That node has just begun to serve a restored history.
fn beside_a_new_node() -> Stage {
    let mut stage = beside_a_starting_node();
    stage.nodes[2].advance(stage.now, restored_log(6, 3_000).remove(2).history);
    stage.nodes[2].confirm_read_index(Position(2));
    stage
}

#[test]
fn a_cache_that_old_nodes_feed_soon_asks_a_new_node() {
    let mut stage = beside_a_new_node();
    relay_from_two_nodes(&mut stage, MAX_LEASE);
    let answer = stage.check();
    relay_from_two_nodes(&mut stage, Duration::from_secs(10));
    assert!(has_reloaded(&stage), "the new node is never asked");
    assert_eq!(answer, None, "the cache answers from the old history");
}

/// H4. The old node has gone without a word, just after it answered. Nothing that is sent on its
/// link arrives, and a fresh dial finds a new node at its address.
#[test]
fn a_cache_that_old_nodes_feed_redials_a_silent_node_before_a_new_cluster_takes_a_request() {
    let mut stage = beside_a_starting_node();
    stage.nodes[2].advance(stage.now, stage.log[1].history.clone());
    stage.nodes[2].confirm_read_index(Position(1));
    reconnect(&mut stage);
    stage.nodes[2].advance(stage.now, restored_log(6, 3_000).remove(2).history);

    let end = stage.now + ASKS_WITHIN;
    while !stage.effects.contains(&Effect::Redial(node(2))) {
        assert!(stage.now < end, "the cache answers from the old history");
        relay_once(&mut stage);
        stage.wait(Duration::from_millis(10));
        let replies = stage.grant().into_iter().filter(|(number, _)| *number != 2);
        stage.deliver(replies.collect());
    }
    stage.tell_cache(|cache, now| cache.connected(now, node(2)));
    stage.renew();
    assert!(has_reloaded(&stage) && stage.check().is_none());
}

#[test]
fn a_cache_learns_from_an_amendment_which_histories_its_own_has_replaced() {
    let mut stage = Stage::new();
    let mut replies = stage.grant();
    stage.deliver(replies.clone());
    let old = restored_log(5, 2_000).remove(2).history.origin();
    stage.show(FoundingRecord { replaces: vec![old], ..FoundingRecord::of(&stage.log[1]) });
    replies.iter_mut().for_each(|(_, reply)| reply.origin = old);
    stage.deliver(replies);
    assert!(!has_reloaded(&stage));
}

/// H5, H6.
#[test]
fn a_node_that_serves_no_cache_grants_no_lease_and_confirms_nothing() {
    let mut stage = Stage::new();
    stage.nodes.iter_mut().for_each(|it| it.set_serves_caches(false));
    for (number, reply) in stage.grant() {
        let confirmation = stage.nodes[number].confirm(stage.now, reply.incarnation, reply.id);
        assert_eq!([reply.floor, confirmation.floor], [Err(Withheld::Starting); 2]);
    }
}

/// A cache that has leases, and each node's next reply as another cluster would give it.
fn beside_another_cluster() -> (Stage, Vec<(usize, LeaseReply)>) {
    let mut stage = Stage::new();
    let mut replies = stage.grant();
    stage.deliver(replies.clone());
    let other = log_of(50, 9 << 32).remove(50).history;
    for (_, reply) in &mut replies {
        reply.origin = other.origin();
        reply.latest = other.mark();
        reply.floor = Ok(other.mark());
    }
    (stage, replies)
}

/// C9. Node 3 is a seed that has left the roster, and node 0 is a member. Either may be the one
/// address that a forced `init` has kept, and the other nodes old ones that have returned.
#[test]
fn one_node_of_another_cluster_stops_a_cache_from_answering_for_its_own() {
    for number in [3, 0] {
        let (mut stage, replies) = beside_another_cluster();
        let reply = replies[0].1;
        stage.deliver(vec![(number, reply)]);
        reconnect(&mut stage);
        assert_eq!(stage.check(), None, "the cache answers from the old cluster");
        assert!(has_reloaded(&stage) && !may_load(&stage, stage.cache.head()));
        assert!(!stage.foundings.allows(reply.origin));
    }
}

/// C9. It may be a learner, and speaks for its own cluster's nodes, whatever their names.
#[test]
fn another_clusters_feeder_takes_no_cache() {
    let (mut stage, replies) = beside_another_cluster();
    let relayed = [0, 1, 2].map(|number| NodeReply { node: node(number), reply: replies[0].1 });
    stage.tell_cache(|cache, now| cache.grants(now, &relayed));
    assert!(!has_reloaded(&stage) && stage.check().is_some());
}

/// The other cluster's log calls node 2 a learner, which says nothing of the node that was given.
#[test]
fn a_cache_in_doubt_follows_its_seed_to_any_cluster() {
    let (mut stage, replies) = beside_another_cluster();
    let mut head = stage.cache.head().clone();
    Arc::make_mut(&mut head.membership).roster = roster(0..2);
    stage.cache = Replica::new(stage.now, stage.now, Incarnation([0; 16]), None, head);
    stage.foundings.move_away();
    stage.deliver(vec![(2, replies[0].1)]);
    assert!(has_reloaded(&stage) && stage.foundings.allows(replies[0].1.origin));
}

/// A node that was removed and left running answers for ever, and is never worth following.
#[test]
fn a_cache_does_not_wait_for_a_lagging_node_to_say_that_the_log_is_compacted() {
    let mut stage = Stage::new();
    stage.commit_on(&[0, 1]);
    for _ in 0..2 {
        stage.renew();
        stage.wait(ROUND);
    }
    (0..2).for_each(|it| stage.tell_cache(|cache, now| cache.compacted(now, node(it))));
    assert_eq!(stage.effects.last(), Some(&Effect::Reload(Reload::Compacted)));
}

#[test]
fn a_cache_with_the_longest_lease_leaves_a_dead_feed_within_a_second() {
    let mut stage = Stage::with_cache(log_of(1, 7).remove(1), MAX_LEASE.try_into().unwrap());
    stage.commit();
    stage.renew();
    let first = stage.cache.feeder();
    for _ in 0..2 {
        stage.wait(MAX_LEASE / 4);
        stage.renew();
    }
    assert_ne!(stage.cache.feeder(), first);
}

#[test]
fn a_suppressed_cache_is_not_let_in_again_by_reloading() {
    let mut stage = Stage::new();
    stage.renew();
    let position = stage.commit().0 as usize;
    set_the_pace(&mut stage, position);
    for _ in 0..2 {
        stage.wait(2 * LEASE);
        stage.renew();
    }

    let now = stage.now;
    let mark = stage.log[position].history.mark();
    let grantor = &mut stage.nodes[0];
    grantor.report(now, Report::Left(Incarnation([0; 16])));
    let mut ask = |now, name, incarnation| {
        grantor.request(now, server(name), request(incarnation, mark, LeaseLength::DEFAULT)).floor
    };
    assert!(ask(now, "theatre", 2).is_ok(), "another server");
    assert_eq!(ask(now, "ward", 3), Err(Withheld::Suppressed));
    assert_eq!(ask(now, "ward", 4), Err(Withheld::Suppressed), "nor by reloading twice");
    assert!(ask(now + 2 * MAX_LEASE, "ward", 3).is_ok(), "after its suppression");
}

#[test]
fn a_cache_that_reloads_after_each_outage_is_suppressed_like_one_that_does_not() {
    let mut stage = Stage::new();
    let mut answers = Vec::new();
    for incarnation in [2, 3, 4] {
        let current = stage.commit().0 as usize;
        let request = request(incarnation, stage.log[current].history.mark(), LeaseLength::DEFAULT);
        stage.nodes[0].request(stage.now, server("ward"), request).floor.unwrap();

        let missed = stage.commit().0 as usize;
        set_the_pace(&mut stage, missed);
        stage.wait(2 * LEASE);
        answers.push(stage.nodes[0].request(stage.now, server("ward"), request).floor);
        stage.nodes[0].report(stage.now, Report::Left(request.incarnation));
    }
    assert_eq!(answers, [Withheld::Behind, Withheld::Behind, Withheld::Suppressed].map(Err));
}

/// Its last requests are granted after the write, with floors from before it.
#[test]
fn a_cache_that_is_heard_but_deaf_delays_a_write_by_one_lease() {
    let mut stage = Stage::new();
    stage.renew();
    let position = stage.commit();
    set_the_pace(&mut stage, position.0 as usize);
    for _ in 0..8 {
        assert!(stage.in_force() < position);
        stage.wait(LEASE / 8);
        stage.tell_cache(Replica::tick);
        stage.grant();
    }
    assert_eq!(stage.in_force(), position);
}

/// It has no healthy peer to be compared with.
#[test]
fn a_deaf_cache_with_no_peers_delays_a_write_by_one_lease() {
    let mut stage = Stage::new();
    stage.renew();
    let position = stage.commit();
    for _ in 0..8 {
        stage.wait(LEASE / 8);
        stage.tell_cache(Replica::tick);
        stage.grant();
    }
    assert!(stage.in_force() == position, "it delayed a write for over one lease");
}

/// The nodes cannot tell it from a deaf one when they grant, and it must lose nothing by that.
#[test]
fn a_cache_that_renews_while_a_write_is_on_its_way_has_its_whole_lease_once_that_has_come() {
    let mut stage = Stage::new();
    let first = stage.grant();
    stage.deliver(first);
    let position = stage.commit();
    stage.wait(ROUND);
    stage.tell_cache(Replica::tick);
    let replies = stage.grant();
    stage.deliver(replies);
    let usable = LeaseLength::DEFAULT.usable();
    assert!(stage.check().is_some());
    assert_eq!(stage.check_after(LEASE - ROUND), None, "the write could be in force by then");

    stage.feed(stage.range(1, 2));
    assert_eq!(stage.check_after(usable - ROUND / 100), Some(position));
    // The nodes hold the next write for the whole lease too.
    let next = stage.commit();
    stage.wait(usable);
    assert!(stage.in_force() < next);
}

/// A round on a clock that runs 11% slow is more than a quarter of a lease.
#[test]
fn so_does_one_whose_clock_is_slow() {
    let mut stage = Stage::new();
    stage.renew();
    let position = stage.commit();
    set_the_pace(&mut stage, position.0 as usize);
    let round = ROUND * 100 / 89;
    stage.wait(round);
    stage.tell_cache(Replica::tick);
    assert!(stage.grant().iter().filter(|(_, reply)| reply.floor.is_ok()).count() >= 2);
    stage.wait(LEASE - round);
    assert_eq!(stage.in_force(), position);
}

/// A healthy cache on another server has applied `position`.
fn set_the_pace(stage: &mut Stage, position: usize) {
    let request = request(1, stage.log[position].history.mark(), LeaseLength::DEFAULT);
    for grantor in &mut stage.nodes {
        grantor.request(stage.now, server("pharmacy"), request).floor.unwrap();
        grantor.survey(stage.now);
    }
}

/// Its feeder answers in time and has the log, but the data and the reports crawl.
#[test]
fn a_late_cache_is_warned_and_changes_its_feeder_before_it_is_suppressed() {
    let mut stage = Stage::new();
    stage.renew();
    let first = stage.cache.feeder();
    for behind in 1..6 {
        let position = stage.commit().0 as usize;
        set_the_pace(&mut stage, position);
        stage.wait(ROUND);
        stage.feed(stage.range(behind - 1, behind));
        stage.renew();
        assert!(stage.check().is_some(), "it is not suppressed");
        if stage.cache.feeder() != first {
            return;
        }
    }
    panic!("it kept the slow feeder");
}

/// After all nodes have restarted there are no peers to be behind.
#[test]
fn a_cache_that_is_stuck_behind_the_log_gets_no_lease_to_delay_writes_with() {
    let mut stage = Stage::new();
    let position = stage.commit();
    stage.wait(LEASE);
    assert!(stage.grant().iter().all(|(_, reply)| reply.floor == Err(Withheld::Behind)));
    assert_eq!(stage.in_force(), position);
}

/// Its first lease came just as the nodes did, before it could be called stuck.
#[test]
fn a_cache_that_never_reaches_its_first_floor_delays_writes_for_about_one_lease() {
    let mut stage = Stage::new();
    let first = stage.commit();
    assert_eq!(stage.in_force(), first);
    stage.renew();
    let second = stage.commit();
    for _ in 0..5 {
        stage.wait(ROUND);
        stage.renew();
    }
    assert_eq!(stage.in_force(), second);
}

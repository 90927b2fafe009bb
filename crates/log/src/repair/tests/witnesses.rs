//! Who is a witness (D1), and which history a node follows (D8), clause by clause.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::toy_raft::{HISTORY, name};
use super::{THREE, log, waiting_for};
use crate::Phase;
use crate::disk::Integrity::{self, Intact, KnownBad, Parked, Torn, Unknown};
use crate::disk::{Contents, Edit, Watermark};
use crate::history::HistoryId;
use crate::recovery::excuse::check_logs;
use crate::repair::Report;
use crate::repair::survey::{Survey, Verdict};
use crate::types::log_id;

const FIVE: &[usize] = &[0, 1, 2, 3, 4];
const EARLIER: HistoryId = HistoryId { generation: HISTORY.generation - 1, ..HISTORY };
const LATER: HistoryId = HistoryId { generation: HISTORY.generation + 1, ..HISTORY };

fn disk(voters: &[usize], integrity: Integrity) -> Report {
    Report { integrity, ..Report::new(1, &log(1, &[voters])) }
}

fn empty() -> Report {
    Report::new(1, &Contents::default())
}

/// A log that is higher than those of [`disk`], in another history.
fn foreign(history: HistoryId, voters: &[usize]) -> Report {
    Report { history: Some(history), term: 9, ..Report::new(1, &log(9, &[voters])) }
}

fn parked_in(term: u64) -> Report {
    Report { term, ..disk(THREE, Parked) }
}

/// A log of `history` whose last entry is of `term`.
fn ending_in(history: HistoryId, term: u64) -> Report {
    Report { history: Some(history), term, ..Report::new(1, &log(term, &[THREE])) }
}

fn leading(report: Report) -> Report {
    Report { leads: true, ..report }
}

/// Node 0 has `seeds`, and hears nodes 1, 2 and so on, in two rounds that are 10 s apart.
fn judge(seeds: &[usize], own: &Report, peers: &[Report], excused: &[usize]) -> Verdict {
    let seeds = seeds.iter().map(|it| (name(*it), String::new())).collect();
    let mut survey = Survey::new(name(0), seeds);
    let heard: BTreeMap<_, _> = (1..).map(name).zip(peers.to_vec()).collect();
    let excused: BTreeSet<_> = excused.iter().copied().map(name).collect();
    let [_, verdict] = [0, 10].map(Duration::from_secs).map(|time| {
        survey.peers(own);
        survey.judge(own.clone(), heard.clone(), time..time, &excused)
    });
    verdict
}

/// The history in which the node goes on, if it does.
fn goes_on(verdict: Verdict) -> Option<HistoryId> {
    let Verdict::Found(target) = verdict else { return None };
    Some(target.history)
}

fn lacking(nodes: &[usize]) -> Verdict {
    Verdict::Wait(Phase::TooFewWitnesses(nodes.iter().copied().map(name).collect()))
}

#[test]
fn no_repair_ends_while_a_majority_are_no_witnesses() {
    let good = disk(THREE, Intact);
    for bad in [empty(), disk(THREE, KnownBad), foreign(EARLIER, THREE)] {
        assert_eq!(judge(THREE, &good, &[bad.clone(), bad.clone()], &[]), lacking(&[1, 2]));
        assert_eq!(judge(THREE, &good, std::slice::from_ref(&bad), &[2]), lacking(&[1, 2]));
        assert_eq!(goes_on(judge(THREE, &good, &[bad, good.clone()], &[])), Some(HISTORY));
    }
    assert_eq!(judge(THREE, &empty(), &[empty(), good], &[]), lacking(&[0, 1]));
}

#[test]
fn a_torn_log_is_a_witness_only_while_every_voter_is_present() {
    let torn = disk(THREE, Torn);
    let stale = disk(THREE, Unknown);
    assert_eq!(goes_on(judge(THREE, &torn, &[torn.clone(), stale.clone()], &[])), Some(HISTORY));
    assert_eq!(judge(THREE, &torn, &[stale], &[2]), lacking(&[0, 2]));
    let [torn, good] = [Torn, Unknown].map(|it| disk(FIVE, it));
    assert_eq!(judge(FIVE, &good, &[good.clone(), good.clone(), torn], &[]), waiting_for(&[4]));
}

#[test]
fn a_lone_voter_goes_on_only_if_it_can_tell_that_it_is_still_alone() {
    let alone = |integrity| disk(&[0], integrity);
    assert_eq!(judge(&[0], &alone(KnownBad), &[], &[]), lacking(&[0]));
    assert_eq!(judge(THREE, &alone(Unknown), &[], &[]), waiting_for(&[1, 2]));
    assert_eq!(goes_on(judge(THREE, &alone(Unknown), &[], &[1, 2])), Some(HISTORY));
    assert_eq!(goes_on(judge(THREE, &alone(Intact), &[], &[])), Some(HISTORY));
    assert_eq!(goes_on(judge(&[0], &alone(Torn), &[], &[])), Some(HISTORY));
    let real = [(); 2].map(|()| foreign(LATER, THREE));
    assert_eq!(
        judge(THREE, &alone(Unknown), &real, &[]),
        Verdict::Wait(Phase::OtherHistory(name(1)))
    );
}

#[test]
fn the_seeds_are_waited_for_if_the_roster_may_have_grown_unseen() {
    let [intact, unknown] = [Intact, Unknown].map(|it| disk(THREE, it));
    assert_eq!(judge(FIVE, &unknown, &[empty(), unknown.clone()], &[]), waiting_for(&[3, 4]));
    assert_eq!(goes_on(judge(FIVE, &intact, &[empty(), intact.clone()], &[])), Some(HISTORY));
    let rebooted = [unknown.clone(), unknown.clone()];
    assert_eq!(goes_on(judge(FIVE, &unknown, &rebooted, &[])), Some(HISTORY));
}

#[test]
fn a_log_of_another_history_is_never_the_highest() {
    let own = disk(THREE, Unknown);
    let spare = leading(foreign(LATER, &[3]));
    let verdict = judge(FIVE, &own, &[own.clone(), own.clone(), spare.clone()], &[]);
    assert!(matches!(verdict, Verdict::Found(it) if (it.term, it.last) == (own.term, own.last)));
    let verdict = judge(THREE, &own, &[own.clone(), foreign(EARLIER, THREE)], &[]);
    assert!(matches!(verdict, Verdict::Found(it) if (it.term, it.last) == (own.term, own.last)));
    assert_eq!(judge(FIVE, &empty(), &[spare], &[]), Verdict::Wait(Phase::AwaitingInit));
}

#[test]
fn a_node_leaves_its_history_only_for_a_later_leader_that_has_taken_its_majority() {
    let own = disk(THREE, Intact);
    let follows = |peers: &[Report]| goes_on(judge(THREE, &own, peers, &[]));
    let pair = |history, voters| [leading(foreign(history, voters)), foreign(history, voters)];
    assert_eq!(follows(&pair(LATER, THREE)), Some(LATER));
    assert_eq!(follows(&pair(EARLIER, THREE)), None, "it is earlier");
    assert_eq!(follows(&pair(LATER, &[1, 2])), None, "it does not name the node");
    assert_eq!(follows(&[(); 2].map(|()| foreign(LATER, THREE))), None, "nobody leads it");
    let usurper = leading(foreign(LATER, &[0, 3, 4]));
    let peers = [own.clone(), own.clone(), usurper.clone(), usurper];
    assert_eq!(follows(&peers), Some(HISTORY), "its own history has a majority");
}

#[test]
fn a_history_is_outvoted_only_if_most_of_its_voters_hold_a_later_one_that_names_the_node() {
    use crate::Standing::{self, Outvoted, Upheld};
    let standing = |voters: &[usize], peers: &[Report]| {
        let heard: BTreeMap<_, _> = (1..).map(name).zip(peers.to_vec()).collect();
        Survey::new(name(0), BTreeMap::new()).round(&disk(voters, Unknown), &heard).standing()
    };
    let pair = |history, voters| [(); 2].map(|()| foreign(history, voters));
    assert_eq!(standing(THREE, &pair(LATER, THREE)), Outvoted);
    assert_eq!(standing(THREE, &pair(EARLIER, THREE)), Standing::Unknown);
    assert_eq!(standing(THREE, &pair(LATER, &[1, 2])), Standing::Unknown);
    assert_eq!(standing(THREE, &[foreign(LATER, THREE)]), Standing::Unknown);
    assert_eq!(standing(THREE, &[foreign(LATER, THREE), disk(THREE, Unknown)]), Upheld);
    assert_eq!(standing(&[0], &pair(LATER, THREE)), Upheld);
}

#[test]
fn a_learner_with_a_disk_from_before_a_restore_blames_its_own_disk() {
    let voters = &[1, 2, 3];
    let restored = foreign(LATER, voters);
    let peers = [leading(restored.clone()), restored.clone(), restored];
    let verdict = judge(voters, &disk(voters, Intact), &peers, &[]);
    let expected = Verdict::Wait(Phase::OtherHistory(name(1)));
    assert_eq!(verdict, expected, "it does not blame its own disk");

    let peers = [leading(foreign(LATER, &[1])), empty(), empty()];
    let verdict = judge(voters, &disk(voters, Intact), &peers, &[]);
    assert_ne!(verdict, expected, "one stray node is no working cluster");
}

#[test]
fn a_node_that_is_parked_or_asked_to_join_is_a_witness_of_the_new_history_alone() {
    let founder = Report { joins: Some(LATER), ..foreign(LATER, THREE) };
    let old = disk(THREE, Intact);
    for joining in [parked_in(LATER.generation), Report { joins: Some(LATER), ..old.clone() }] {
        assert_eq!(
            goes_on(judge(THREE, &joining, std::slice::from_ref(&founder), &[2])),
            Some(LATER)
        );
        assert_eq!(judge(THREE, &old, &[founder.clone(), joining], &[]), lacking(&[1, 2]));
    }
    let asked = Report { joins: Some(LATER), ..empty() };
    assert_eq!(goes_on(judge(THREE, &founder, &[asked.clone(), asked], &[])), Some(LATER));
    assert_eq!(judge(THREE, &founder, &[empty(), empty()], &[]), lacking(&[1, 2]));
}

#[test]
fn a_parked_node_follows_a_history_that_has_not_run_only_if_that_was_its_last_vote() {
    let founding = LATER.generation;
    let follows =
        |term, last| goes_on(judge(THREE, &parked_in(term), &[ending_in(LATER, last)], &[2]));
    assert_eq!(follows(founding, founding), Some(LATER));
    assert_eq!(follows(founding - 1, founding), None);
    assert_eq!(follows(founding + 1, founding), None);
    assert_eq!(follows(founding - 1, founding + 1), Some(LATER));
}

/// The parked node's disk has gone back, so only its peer shows that the old history went on.
#[test]
fn a_parked_node_follows_no_history_beside_a_higher_log() {
    for last in [LATER.generation, LATER.generation + 1] {
        let peers = [ending_in(LATER, last), ending_in(HISTORY, last + 1)];
        assert_ne!(goes_on(judge(THREE, &parked_in(LATER.generation), &peers, &[])), Some(LATER));
    }
}

#[test]
fn no_founding_chooses_between_two_histories_that_have_both_gone_on() {
    let logs = |term| {
        let ends = [(LATER, LATER.generation + 1), (HISTORY, term)].into_iter().zip(0..);
        ends.map(|((it, term), node)| (it, Some(log_id(term, 1)), name(node))).collect::<Vec<_>>()
    };
    assert_eq!(check_logs(&logs(1)), Ok(()));
    assert!(check_logs(&logs(LATER.generation + 2)).is_err());
}

/// The earlier one may have been founded last, by clocks that were behind.
#[test]
fn of_two_histories_that_were_founded_from_one_neither_replaces_the_other() {
    let first = HistoryId::replacing(Some(HISTORY), 200);
    for (source, is_replaced) in [(first, true), (HISTORY, false)] {
        let second = HistoryId::replacing(Some(source), 300);
        let own = Report { integrity: Parked, ..ending_in(first, 201) };
        let peer = ending_in(second, 301);
        let logs = [(first, own.last, name(0)), (second, peer.last, name(1))];
        assert_eq!(check_logs(&logs).is_ok(), is_replaced);
        assert_eq!(goes_on(judge(THREE, &own, &[peer], &[2])), is_replaced.then_some(second));
    }
}

#[test]
fn a_node_that_has_a_log_joins_only_a_history_that_one_of_its_voters_holds() {
    let old = disk(THREE, Intact);
    let asked = Report { joins: Some(LATER), ..old.clone() };
    let peers = [old.clone(), old, foreign(LATER, &[3])];
    assert_eq!(goes_on(judge(THREE, &asked, &peers, &[])), Some(HISTORY));
}

#[test]
fn a_history_that_a_majority_may_have_left_waits_but_not_for_a_rehearsal() {
    let beside = |history, integrity| {
        let own = disk(THREE, integrity);
        judge(THREE, &own, &[foreign(history, THREE), own.clone()], &[])
    };
    let heir = HistoryId::replacing(Some(HISTORY), 0);
    assert_eq!(beside(heir, Unknown), Verdict::Wait(Phase::OtherHistory(name(1))));
    assert_eq!(goes_on(beside(heir, Intact)), Some(HISTORY));
    let rehearsal = HistoryId { random: !HISTORY.random, ..LATER };
    assert_eq!(goes_on(beside(rehearsal, Unknown)), Some(HISTORY));
}

#[test]
fn parked_nodes_do_not_take_a_rehearsal_for_a_skip() {
    let parked = disk(THREE, Parked);
    for voters in [THREE, &[1]] {
        let rehearsal = foreign(HistoryId { random: !HISTORY.random, ..LATER }, voters);
        let peers = [rehearsal, parked.clone()];
        assert_eq!(goes_on(judge(THREE, &parked, &peers, &[])), Some(HISTORY));
    }
}

#[test]
fn a_disk_of_another_history_fails_its_watermark() {
    let watermark = Watermark::of(&log(1, &[THREE]));
    let mut trial = log(1, &[THREE, THREE]);
    assert_eq!(Integrity::of(&trial, Some(watermark)), Intact);
    trial.edit(Edit::Join(EARLIER));
    assert_eq!(Integrity::of(&trial, Some(watermark)), KnownBad);
}

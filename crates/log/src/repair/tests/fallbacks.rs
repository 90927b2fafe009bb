//! D5 to D7, clause by clause. Leaving out any one of these loses data in some rare schedule.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::EntryPayload;

use super::toy_raft::name;
use super::{THREE, log, survey, waiting_for};
use crate::Phase;
use crate::disk::Integrity::{self, Intact, KnownBad, Unknown};
use crate::disk::{Contents, Edit, Header, Watermark};
use crate::engine::check_quorum::CheckQuorum;
use crate::history::HistoryId;
use crate::repair::Report;
use crate::repair::survey::Verdict;
use crate::types::{Addresses, Entry, Membership, Vote, log_id};

const FIVE: &[usize] = &[0, 1, 2, 3, 4];

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn report(log: &Contents, integrity: Integrity) -> Report {
    Report { integrity, ..Report::new(1, log) }
}

/// Node 0 hears nodes 1, 2 and so on, in a round of 1 s, and `gap` after its end in another.
fn two_rounds(own: &Report, first: &[Report], gap: u64, second: &[Report]) -> Verdict {
    let heard =
        |reports: &[Report]| (1..).map(name).zip(reports.to_vec()).collect::<BTreeMap<_, _>>();
    let mut survey = survey();
    let excused = BTreeSet::new();
    survey.judge(own.clone(), heard(first), ms(0)..ms(1_000), &excused);
    survey.judge(own.clone(), heard(second), ms(1_000 + gap)..ms(2_000 + gap), &excused)
}

fn after_a_quiet_time(own: &Report, peers: &[Report]) -> Verdict {
    two_rounds(own, peers, 3_000, peers)
}

#[test]
fn a_disk_is_intact_only_with_the_term_and_the_very_entry_of_its_watermark() {
    let mut log = log(2, &[THREE, THREE, THREE]);
    log.edit(Edit::Vote(Vote::new(3, name(1))));
    let judge = |log: &Contents, term, last| {
        Integrity::of(log, Some(Watermark { history: log.history(), term, last: Some(last) }))
    };
    assert_eq!(judge(&log, 3, log_id(2, 2)), Intact);
    assert_eq!(judge(&log, 2, log_id(2, 1)), Intact);
    assert_eq!(judge(&log, 4, log_id(2, 2)), KnownBad, "a vote is forgotten");
    assert_eq!(judge(&log, 3, log_id(2, 3)), KnownBad, "an entry is forgotten");
    assert_eq!(judge(&log, 3, log_id(3, 1)), KnownBad, "a replaced entry is back");
    assert_eq!(Integrity::of(&log, None), Unknown);
    assert_eq!(Integrity::of(&Contents::default(), None), KnownBad, "an empty log");

    log.set_snapshot(Header { last: log.last(), ..Header::default() });
    log.edit(Edit::Purge(log_id(2, 2)));
    assert_eq!(judge(&log, 3, log_id(2, 1)), Intact);
}

#[test]
fn an_intact_disk_starts_beside_a_majority_that_has_missed_no_skip() {
    let log = log(1, &[THREE]);
    let [intact, unknown, bad] = [Intact, Unknown, KnownBad].map(|it| report(&log, it));
    let verdict = two_rounds(&intact, &[], 0, std::slice::from_ref(&unknown));
    assert!(matches!(verdict, Verdict::Found(target) if target.last == log.last()));
    for peer in [bad, Report { history: Some(HistoryId::after(0, 1_000)), ..unknown.clone() }] {
        assert_eq!(after_a_quiet_time(&intact, &[peer]), waiting_for(&[2]));
    }
    assert_eq!(after_a_quiet_time(&unknown, &[intact]), waiting_for(&[2]), "it counts itself");
}

#[test]
fn three_others_of_five_count_and_none_may_be_known_bad() {
    let old = log(1, &[FIVE]);
    let log = log(2, &[FIVE, FIVE]);
    let own = report(&old, Unknown);
    let peer = report(&log, Unknown);
    let peers = [own.clone(), Report { term: 5, ..own.clone() }, peer.clone()];
    let verdict = after_a_quiet_time(&own, &peers);
    assert!(matches!(verdict, Verdict::Found(it) if (it.term, it.last) == (5, log.last())));

    assert_eq!(after_a_quiet_time(&own, &peers[1..]), waiting_for(&[3, 4]));
    assert_eq!(after_a_quiet_time(&report(&old, KnownBad), &peers), waiting_for(&[4]));
    let failed = Integrity::of(&old, Some(Watermark::of(&log)));
    for bad in [report(&old, failed), Report::new(1, &Contents::default())] {
        let peers = [peer.clone(), peer.clone(), bad];
        assert_eq!(after_a_quiet_time(&own, &peers), waiting_for(&[4]));
    }
}

#[test]
fn a_peer_counts_after_3_s_in_one_run_without_answering_a_leader() {
    let own = report(&log(1, &[FIVE]), Unknown);
    let peers = [(); 3].map(|()| own.clone());
    let not_yet = Phase::RulingOutLeader([name(4)].into());
    assert_eq!(two_rounds(&own, &peers, 2_999, &peers), Verdict::Wait(not_yet.clone()));
    for changed in [Report { answered: 1, ..own.clone() }, Report { run_id: 2, ..own.clone() }] {
        let later = [own.clone(), own.clone(), changed];
        assert_eq!(two_rounds(&own, &peers, 3_000, &later), Verdict::Wait(not_yet.clone()));
    }
}

/// A log that ends in a change from five voters to the first three, which may never commit.
fn changing() -> Contents {
    let sets = [FIVE, THREE].map(|set| set.iter().copied().map(name).collect());
    let nodes: Addresses = FIVE.iter().map(|node| (name(*node), String::new())).collect();
    let payload = EntryPayload::Membership(Membership::new(sets.into(), nodes).unwrap());
    let mut log = log(1, &[FIVE]);
    log.edit(Edit::Append(vec![Entry { log_id: log_id(1, 1), payload }]));
    log
}

#[test]
fn during_a_change_both_sets_of_the_highest_log_are_counted() {
    let own = report(&log(1, &[THREE]), Unknown);
    let peer = report(&changing(), Unknown);
    let peers = [(); 3].map(|()| peer.clone());
    assert_eq!(after_a_quiet_time(&own, &peers[1..]), waiting_for(&[3, 4]));
    assert!(matches!(after_a_quiet_time(&own, &peers), Verdict::Found(_)));
}

/// Node 0 campaigns at 0 ms. For each `(peer, sent, received)`, whether it may use that answer.
fn usable(log: &Contents, are_appends: bool, answers: &[(usize, u64, u64)]) -> Vec<bool> {
    let mut quorum = CheckQuorum::default();
    quorum.send(1, ms(0));
    let receive = |&(peer, sent, received): &(usize, u64, u64)| {
        let sent = quorum.send(1, ms(sent));
        quorum.receive(name(0), log, sent, are_appends.then(|| name(peer)), ms(received))
    };
    answers.iter().map(receive).collect()
}

#[test]
fn a_vote_counts_for_2_s_from_the_start_of_the_campaign() {
    let votes = [(1, 1_900, 1_950), (2, 1_900, 1_999), (3, 1_900, 2_000)];
    assert_eq!(usable(&log(1, &[FIVE]), false, &votes), [true, true, false]);
}

#[test]
fn a_term_lasts_while_a_majority_answers_what_was_sent_in_the_last_2_s() {
    let three = log(1, &[THREE]);
    let five = log(1, &[FIVE]);
    let answers = [(1, 1_500, 1_600), (1, 3_000, 3_100), (1, 4_900, 4_999)];
    assert_eq!(usable(&three, true, &answers), [true; 3]);
    assert_eq!(usable(&five, true, &answers), [true, false, false]);
    assert_eq!(usable(&changing(), true, &answers), [true, false, false]);
    let slow = [(1, 100, 1_900), (2, 2_050, 2_100), (1, 2_150, 2_200)];
    assert_eq!(usable(&three, true, &slow), [true, false, false], "and a lapse is for good");
}

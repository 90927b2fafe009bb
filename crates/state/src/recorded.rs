//! The entries of each release have the replies, spend the fuel and leave the state that they did under
//! it. journal/replaying-0.2.md says how its code recorded them.

use std::collections::BTreeSet;

use inforce_audit::{SegmentStore, Trail};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_log::{Body, Committed};

use crate::command::Command;
use crate::stage::{StageCommand, Step};
use crate::{Consequences, State};

/// A snapshot, and then each entry with its reply, its fuel, and now and then the snapshot after it.
type History = (Vec<u8>, Vec<(Committed, Vec<u8>, u64, Option<Vec<u8>>)>);

fn restore(snapshot: &[u8]) -> (State, Trail) {
    State::restore(snapshot, None).unwrap()
}

/// Its snapshot but for the regions, whose leaves may be packed in other ways, and then its names by
/// their ids, and its edges. It leaves out what only a leader's own jobs read.
fn contents(state: &mut State, trail: &Trail) -> [Vec<u8>; 4] {
    state.latest = State::empty().unwrap().latest;
    state.staging.iter_mut().for_each(|it| it.opened = Default::default());
    let trail = trail.clone();
    let mut whole = Vec::new();
    state.snapshot(|| Ok(trail))(&mut whole).unwrap();
    let mut ledger = Vec::new();
    state.ledger.snapshot().write(&mut ledger).unwrap();
    let after_ledger = zstd::decode_all(&whole[..]).unwrap().split_off(ledger.len());
    ledger.truncate(ledger.windows(8).position(|it| it == b"inforceS").unwrap());

    let index = state.ledger.pin_index();
    let view = index.view();
    let ids = |space| (0..view.id_limit(space)).map(Id);
    let names = Space::ALL.map(|space| Vec::from_iter(ids(space).map(|id| view.name(space, id))));
    let sets = Relation::ALL.into_iter().flat_map(|relation| {
        ids(relation.space()).map(move |owner| Edge::link(relation, owner, Id(0)))
    });
    let edges = Vec::from_iter(sets.flat_map(|first| view.lifetimes_from(first)));
    [ledger, after_ledger, format!("{names:?}").into(), format!("{edges:?}").into()]
}

/// With `restarts`, it goes on from each of that release's snapshots.
fn replay((start, steps): &History, restarts: bool) -> Result<(), String> {
    let dir = tempfile::tempdir().unwrap();
    let store = SegmentStore::open(dir.path()).unwrap();
    let (mut state, mut trail) = restore(start);
    for (entry, reply, fuel, snapshot) in steps {
        let mut consequences = Consequences::default();
        let replied = state.apply(entry, &mut consequences).unwrap();
        let spent = consequences.work;
        let position = entry.position;
        if (&replied[..], spent) != (reply, *fuel) {
            return Err(format!("{entry:?}: {replied:?} for {spent}, not {reply:?} for {fuel}"));
        }
        trail.advance(consequences.news, position, &store).unwrap();
        let Some(mut theirs) = snapshot.as_deref().map(restore) else { continue };
        let ours = contents(&mut state, &trail);
        let recorded = contents(&mut theirs.0, &theirs.1);
        if let Some(part) = ours.iter().zip(&recorded).position(|(a, b)| a != b) {
            return Err(format!("part {part} of the state differs at {position}"));
        }
        if restarts {
            (state, trail) = theirs;
        }
    }
    Ok(())
}

#[test]
fn recorded_histories_replay_exactly() {
    // Each kind has both decided a request and left one undecided.
    let decided = replay_all(include_bytes!("recorded/0.2.zst"));
    assert_eq!(decided.len(), 8, "{decided:?}");
}

#[test]
fn those_of_0_3_replay_exactly() {
    let decided = replay_all(include_bytes!("recorded/0.3.zst"));
    assert_eq!(decided.len(), 8, "{decided:?}");
}

/// Returns the kinds of entry that it has met, and whether they decided their requests.
fn replay_all(recorded: &[u8]) -> BTreeSet<(&'static str, bool)> {
    let recorded = zstd::decode_all(recorded).unwrap();
    let mut unread = &recorded[..];
    let mut decided = BTreeSet::new();
    while !unread.is_empty() {
        let history: History;
        (history, unread) = postcard::take_from_bytes(unread).unwrap();
        assert_eq!(replay(&history, false), Ok(()));
        assert_eq!(replay(&history, true), Ok(()));
        decided.extend(history.1.iter().filter_map(|it| Some((kind_of(&it.0)?, !it.1.is_empty()))));
    }
    decided
}

fn kind_of(entry: &Committed) -> Option<&'static str> {
    let Body::Proposed { command: Some(command), .. } = &entry.body else { return None };
    match Command::decode(command).unwrap() {
        (Command::SearchedInSecond(_) | Command::Searched(_), _) => Some("a search"),
        (
            Command::Stage(StageCommand::Step {
                step: Step::CommitInSecond(..) | Step::Commit(..),
                ..
            }),
            _,
        ) => Some("a commit"),
        (Command::Fueled(_), inner) => match Command::decode(inner).unwrap().0 {
            Command::Write { .. } => Some("a write"),
            Command::Provision(_) => Some("a provider's request"),
            _ => None,
        },
        _ => None,
    }
}

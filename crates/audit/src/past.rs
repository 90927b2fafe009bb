//! Point-in-time checks: could this subject do this to this resource at a past time?
//!
//! Records say what really changed, so the past is the present with later records undone. That
//! needs no copy of an old state, and works however much of the older trail has been trimmed. Only
//! the facts that the check would have walked are rebuilt, and the real evaluator judges those.

mod people;
mod stores;

use std::collections::{BTreeSet, HashSet};

use inforce_api::{Administration, Explanation, FactKind, Grant, Timestamp, unix_ms};
use inforce_ledger::{Fact, Ledger, Op, Pin, Request, Triple};
use inforce_model::spellings;
use inforce_protocol::Position;

use self::people::others;
use crate::bloom::Probe;
use crate::segment::ChainedRecord;
use crate::{ReadError, Reader};

/// More names than any check may walk. Rebuilding stops there, and the evaluator says why.
const MAX_STARTS: usize = 8_192;

/// The facts of one kind that start from one name.
type Start = (FactKind, String);

impl Reader {
    /// Answers `check` as of `at`. The trail must reach at least as far as `present`.
    pub fn explain_at(
        &self,
        check: &Grant,
        at: Timestamp,
        present: &Pin,
    ) -> Result<Explanation, ReadError> {
        let position = self.position_at(unix_ms(at), present.position())?;
        let mut starts = subject_starts(&check.subject);
        let person = self.person_at(position, &check.subject, present)?;
        starts.extend(others(person.as_ref()).flat_map(|it| lock_out_starts(it)));
        starts.push((FactKind::Role, check.action.to_string()));
        starts.push((FactKind::Parent, check.resource.to_string()));
        let (facts, _) = self.walk(position, starts, present, onward)?;
        let mut ledger = ledger_of(&facts)?;
        person.map_or(Ok(()), |it| it.add_to(&mut ledger))?;
        let explanation = ledger.pin().explain(check);
        Ok(Explanation { position, stores_not_asked: present.has_had_models(), ..explanation })
    }

    /// The facts of `starts` at `position`, and of all that is `onward` from those. Also says
    /// whether the walk came to its end.
    fn walk(
        &self,
        position: Position,
        mut starts: Vec<Start>,
        present: &Pin,
        onward: impl Fn(&Fact<String>) -> Vec<Start>,
    ) -> Result<(Vec<Fact<String>>, bool), ReadError> {
        let mut walked = BTreeSet::new();
        let mut facts = Vec::new();
        while !starts.is_empty() && walked.len() <= MAX_STARTS {
            walked.extend(starts.iter().cloned());
            let found = self.facts_at(position, starts.into_iter().collect(), present)?;
            starts = found.iter().flat_map(&onward).filter(|it| !walked.contains(it)).collect();
            facts.extend(found);
        }
        Ok((facts, starts.is_empty()))
    }

    /// The position of the last record, up to `through`, that is no later than `at_ms`.
    fn position_at(&self, at_ms: u64, through: Position) -> Result<Position, ReadError> {
        let position = self.last_dated_by(at_ms, through)?;
        for meta in self.metas(position, through) {
            let records = self.segment(meta)?.between(position, through);
            let Some(next) = records.iter().find(|it| tells_time(it)) else { continue };
            let latest_ms = next.link.unix_ms;
            let earliest_ms = next.earliest_ms();
            if earliest_ms <= at_ms {
                let [from, to] = [earliest_ms, latest_ms].map(inforce_api::time);
                return Err(ReadError::Disputed(next.link.position, from, to));
            }
            break;
        }
        Ok(position)
    }

    fn last_dated_by(&self, at_ms: u64, through: Position) -> Result<Position, ReadError> {
        let had_happened = |it: &ChainedRecord| it.link.unix_ms <= at_ms && tells_time(it);
        for meta in self.metas(Position::ZERO, through).rev().filter(|it| it.earliest_ms <= at_ms) {
            let records = self.segment(meta)?.between(Position::ZERO, through);
            if let Some(last) = records.iter().rev().find(|it| had_happened(it)) {
                return Ok(last.link.position);
            }
        }
        let trimmed = self.trail.trimmed();
        let known = trimmed.unix_ms <= at_ms && trimmed.position <= through;
        if known { Ok(trimmed.position) } else { Err(ReadError::Trimmed(trimmed.position)) }
    }

    fn facts_at(
        &self,
        position: Position,
        starts: BTreeSet<Start>,
        present: &Pin,
    ) -> Result<BTreeSet<Fact<String>>, ReadError> {
        let wanted: HashSet<_> = starts.iter().map(|(kind, from)| (*kind, from.as_str())).collect();
        let facts = wanted.iter().flat_map(|&(kind, from)| present.facts(kind, from)).collect();
        let probes = Vec::from_iter(wanted.iter().map(|&(kind, from)| Probe::start(kind, from)));
        let is_wanted = |fact: &Fact<&str>| wanted.contains(&(fact.kind, fact.from));
        self.undo(facts, [position, present.position()], &probes, is_wanted)
    }

    /// Takes the wanted `facts` back from the present to `position`. Each has one of the `probes`.
    fn undo(
        &self,
        mut facts: BTreeSet<Fact<String>>,
        [position, present]: [Position; 2],
        probes: &[Probe],
        is_wanted: impl Fn(&Fact<&str>) -> bool,
    ) -> Result<BTreeSet<Fact<String>>, ReadError> {
        for meta in self.metas(position, present).rev() {
            let may_mention = self.filter(meta);
            if !probes.iter().any(|&probe| may_mention(probe)) {
                continue;
            }
            for linked in self.segment(meta)?.between(position, present).iter().rev() {
                for (fact, added) in linked.record().effects().rev() {
                    match (is_wanted(&fact), added) {
                        (true, true) => facts.remove(&fact.owned()),
                        (true, false) => facts.insert(fact.owned()),
                        (false, _) => continue,
                    };
                }
            }
        }
        Ok(facts)
    }
}

fn subject_starts(subject: &str) -> Vec<Start> {
    lock_out_starts(subject).into_iter().chain([(FactKind::Grant, subject.to_owned())]).collect()
}

/// The facts that can lock `subject` out. The trail has a suspension under the name that was given.
fn lock_out_starts(subject: &str) -> Vec<Start> {
    let suspensions = spellings(subject).map(|name| (FactKind::Suspension, name.into_owned()));
    suspensions.chain([(FactKind::Membership, subject.to_owned())]).collect()
}

/// Where a check goes on from a fact.
fn onward(fact: &Fact<String>) -> Vec<Start> {
    match fact.kind {
        FactKind::Membership => subject_starts(&fact.to),
        FactKind::Role | FactKind::Parent => vec![(fact.kind, fact.to.clone())],
        _ => Vec::new(),
    }
}

/// A state that holds these facts and no others.
fn ledger_of(facts: &[Fact<String>]) -> Result<Ledger, inforce_ledger::Error> {
    let mut roles = std::collections::BTreeMap::<_, Vec<_>>::new();
    let mut changes = Vec::new();
    for Fact { kind, from, action, to } in facts.iter().map(Fact::borrowed) {
        changes.push(match kind {
            FactKind::Grant => {
                let grant = Triple { subject: from, action, resource: to };
                Op::Grant { grant, expires_unix_ms: None }
            }
            FactKind::Membership => Op::Join { subject: from, group: to },
            FactKind::Suspension => Op::Suspend { subject: from },
            FactKind::Parent => Op::SetParent { resource: from, parent: to },
            FactKind::Role => {
                roles.entry(to).or_default().push(from);
                continue;
            }
            // The state knows since when.
            FactKind::Person => continue,
            // These need their store and their model first.
            FactKind::Tuple
            | FactKind::Tombstone
            | FactKind::Store
            | FactKind::Model
            | FactKind::Binding
            | FactKind::Supplied
            | FactKind::Conditional => continue,
        });
    }
    changes.extend(roles.into_iter().map(|(role, actions)| Op::DefineRole { role, actions }));
    let mut ledger = Ledger::new()?;
    apply(&mut ledger, changes)?;
    Ok(ledger)
}

fn apply(ledger: &mut Ledger, changes: Vec<Op<'_>>) -> Result<(), inforce_ledger::Error> {
    let position = ledger.position().next();
    let id = &position.to_string();
    let request = Request { id, actor: "", reason: None, preconditions: Vec::new(), changes };
    ledger.apply(position, 0, &request).map(drop)
}

/// A restore changes no fact, and is dated by an operator's machine, whose clock no node checks.
pub(crate) fn tells_time(linked: &ChainedRecord) -> bool {
    !matches!(linked.record().administration, Some(Administration::Restore {}))
}

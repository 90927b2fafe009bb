//! Point-in-time checks: could this subject do this to this resource at a past time?
//!
//! Records say what really changed, so the past is the present with later records undone. That
//! needs no copy of an old state, and works however much of the older trail has been trimmed. Only
//! the facts that the check would have walked are rebuilt, and the real evaluator judges those.

use std::collections::{BTreeSet, HashSet};

use inforce_api::{Explanation, FactKind, Grant, Timestamp, unix_ms};
use inforce_ledger::{Fact, Ledger, Op, Pin, Request, Triple};
use inforce_protocol::Position;

use crate::bloom::Probe;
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
        starts.push((FactKind::Role, check.action.to_string()));
        starts.push((FactKind::Parent, check.resource.to_string()));
        let (mut walked, mut facts) = (BTreeSet::new(), Vec::new());
        while !starts.is_empty() && walked.len() <= MAX_STARTS {
            walked.extend(starts.iter().cloned());
            let found = self.facts_at(position, starts.into_iter().collect(), present)?;
            starts = found.iter().flat_map(onward).filter(|it| !walked.contains(it)).collect();
            facts.extend(found);
        }
        let mut explanation = ledger_of(&facts)?.pin().explain(check);
        explanation.position = position;
        Ok(explanation)
    }

    /// The position of the last record, up to `through`, that is no later than `at_ms`.
    fn position_at(&self, at_ms: u64, through: Position) -> Result<Position, ReadError> {
        for meta in self.metas(Position::ZERO, through).rev().filter(|it| it.earliest_ms <= at_ms) {
            let records = self.segment(meta)?.between(Position::ZERO, through);
            if let Some(last) = records.iter().rev().find(|it| it.link.unix_ms <= at_ms) {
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
        let mut facts: BTreeSet<_> =
            wanted.iter().flat_map(|&(kind, from)| present.facts(kind, from)).collect();
        for meta in self.metas(position, present.position()).rev() {
            let may_mention = self.filter(meta);
            if !wanted.iter().any(|&(kind, from)| may_mention(Probe::start(kind, from))) {
                continue;
            }
            for linked in self.segment(meta)?.between(position, present.position()).iter().rev() {
                for (fact, added) in linked.record().effects() {
                    match (wanted.contains(&(fact.kind, fact.from)), added) {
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
    let kinds = [FactKind::Grant, FactKind::Membership, FactKind::Suspension];
    kinds.map(|kind| (kind, subject.to_owned())).into()
}

/// Where a check goes on from a fact.
fn onward(fact: &Fact<String>) -> Vec<Start> {
    match fact.kind {
        FactKind::Membership => subject_starts(&fact.to),
        FactKind::Role | FactKind::Parent => vec![(fact.kind, fact.to.clone())],
        FactKind::Grant | FactKind::Suspension | FactKind::Tuple => Vec::new(),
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
            // A check of grants walks none.
            FactKind::Tuple => continue,
        });
    }
    changes.extend(roles.into_iter().map(|(role, actions)| Op::DefineRole { role, actions }));
    let request = Request { id: "", actor: "", reason: None, preconditions: Vec::new(), changes };
    let mut ledger = Ledger::new()?;
    ledger.apply(Position(1), 0, &request)?;
    Ok(ledger)
}

//! What the log holds of a plan. These types are part of the disk format.

use std::collections::BTreeSet;

use inforce_index::{Edge, Expiry, Id, Relation};
use serde::{Deserialize, Serialize};

use crate::batch::{Presence, Step};

/// A part of a plan that one entry can write.
#[derive(Debug, Serialize, Deserialize)]
pub struct Piece(pub(super) Content);

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Content {
    /// Each after its space. None comes twice.
    Names(Vec<(u8, String)>),
    /// In the order of their edges. `None` takes a step back.
    Steps(Vec<(StoredEdge, Option<Staged>)>),
}

/// The part of a plan that its commit does itself, since no second deadline can say it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ending {
    /// How many changes the request has.
    pub(super) changes: u32,
    /// The first possible edge of each set that ends whole.
    pub(super) sets: Vec<StoredEdge>,
    /// What those sets have afterwards, and the marks that a reader takes to have no deadline.
    pub(super) steps: Vec<(StoredEdge, Staged)>,
    /// The edges that the plan adds for the facts which expire first, each after that time.
    pub(super) lapsing: Vec<(u64, StoredEdge)>,
    /// When the first of the other facts expires.
    pub(super) outdated_ms: Option<u64>,
}

/// An [`Ending`] as release 0.2 logged it. Its commits took nothing back.
#[derive(Debug, Serialize, Deserialize)]
pub struct SecondEnding {
    changes: u32,
    sets: Vec<StoredEdge>,
    steps: Vec<(StoredEdge, Staged)>,
}

impl From<SecondEnding> for Ending {
    fn from(SecondEnding { changes, sets, steps }: SecondEnding) -> Self {
        Self { changes, sets, steps, lapsing: Vec::new(), outdated_ms: None }
    }
}

/// A relation, and the ids `from`, `to` and `action`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StoredEdge(u8, [u32; 3]);

/// The last step that a request takes on one edge.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Staged {
    outcome: StagedOutcome,
    /// The change that asks for just this.
    spelled_by: Option<u32>,
    /// Whether it is a tuple that gets other terms than it has.
    pub(crate) is_reconditioned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum StagedOutcome {
    Absent,
    Lasting,
    Until(u64),
}

impl Staged {
    const LAPSED: Self =
        Self { outcome: StagedOutcome::Absent, spelled_by: None, is_reconditioned: false };

    pub(super) fn of(step: &Step, is_reconditioned: bool) -> Self {
        let outcome = match step.outcome.map(Expiry::expiry) {
            None => StagedOutcome::Absent,
            Some(None) => StagedOutcome::Lasting,
            Some(Some(unix_ms)) => StagedOutcome::Until(unix_ms),
        };
        Self { outcome, spelled_by: step.is_spelled.then_some(step.change), is_reconditioned }
    }

    pub(crate) fn outcome(self) -> Presence {
        match self.outcome {
            StagedOutcome::Absent => None,
            StagedOutcome::Lasting => Some(Expiry::NEVER),
            StagedOutcome::Until(unix_ms) => Some(Expiry::at(unix_ms)),
        }
    }

    pub(crate) fn step_on(self, edge: Edge) -> Step {
        let change = self.spelled_by.unwrap_or_default();
        Step { edge, outcome: self.outcome(), change, is_spelled: self.spelled_by.is_some() }
    }
}

impl Ending {
    /// How many changes the request has.
    pub fn changes(&self) -> u32 {
        self.changes
    }

    /// Whether more has expired by `unix_ms` than a commit can take back, so that it needs a new plan.
    pub fn is_outdated(&self, unix_ms: u64) -> bool {
        self.outdated_ms.is_some_and(|it| it <= unix_ms)
    }

    /// Its own steps for a commit at `unix_ms`, and the staged ones that must be replaced then. A fact
    /// that has expired by its request's position acts as a removal.
    pub(super) fn steps_at(&self, unix_ms: u64) -> (Vec<Step>, Vec<(StoredEdge, Option<Staged>)>) {
        let lapsed = self.lapsing.iter().take_while(|it| it.0 <= unix_ms);
        let mut lapsed = BTreeSet::from_iter(lapsed.map(|it| Edge::from(it.1)));
        let mut steps = self.steps();
        for step in steps.iter_mut().filter(|step| lapsed.remove(&step.edge)) {
            *step = Staged::LAPSED.step_on(step.edge);
        }
        (steps, lapsed.into_iter().map(|edge| (edge.into(), Some(Staged::LAPSED))).collect())
    }

    pub(crate) fn sets(&self) -> impl Iterator<Item = (Relation, Id)> {
        self.sets.iter().map(|&first| Edge::from(first)).map(|it| (it.relation, it.from))
    }

    pub(crate) fn steps(&self) -> Vec<Step> {
        self.steps.iter().map(|&(edge, staged)| staged.step_on(edge.into())).collect()
    }
}

impl From<Edge> for StoredEdge {
    fn from(Edge { relation, from, to, action }: Edge) -> Self {
        Self(relation as u8, [from.0, to.0, action.0])
    }
}

impl From<StoredEdge> for Edge {
    fn from(StoredEdge(relation, ids): StoredEdge) -> Self {
        let [from, to, action] = ids.map(Id);
        Self { relation: Relation::ALL[usize::from(relation)], from, to, action }
    }
}

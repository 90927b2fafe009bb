//! A stage: the edges of one large request, which are written in pieces and count from one position on.
//!
//! The leader [plans](Ledger::plan) the request on a fork. Its pieces first store the new names,
//! hidden, and then give each edge its second [deadline](inforce_index::Lifetime). Small writes go
//! on meanwhile, and change only first deadlines. The commit makes the second ones count, and the
//! sweep then drops those that lost. After an abort it drops the others.
//!
//! A plan knows names by their ids. So from the opening until the last edge has been swept, a name
//! that loses its last mention keeps its id, as a *spare* one.

mod piece;
mod plan;
mod read_set;
mod uncounted;
mod watch;

use inforce_index::{Delta, Edge, Expiry, Id, Lifetime, Relation, Space};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use self::piece::Content;
pub use self::piece::{Ending, Piece, SecondEnding};
pub(crate) use self::piece::{Staged, StoredEdge};
pub use self::plan::{Findings, Plan};
pub use self::read_set::{ReadSet, ReadSetPart, Reading, Topic};
use self::uncounted::Uncounted;
pub use self::watch::{EarlierStores, Touched, Watch};
pub(crate) use self::watch::{Touch, Watches};
use crate::batch::{Batch, Presence};
use crate::expiries::Expiries;
use crate::idempotency::FirstOutcome;
use crate::name_set::NameSet;
use crate::names::Names;
use crate::publish::Rewrite;
use crate::reads::{STRIDE, prefetched};
use crate::request::Heading;
use crate::size::bytes_of_name;
use crate::sorted_map::SortedMap;
use crate::{Error, Ledger, Outcome};

/// The edges or the names that one piece writes, or one sweep drops: a millisecond or two.
const PIECE: usize = 2_000;

/// Looking at so many spare names takes as long as freeing one.
const LOOKS_PER_NAME: usize = 16;

/// The last step on each edge that the request has one on.
pub(crate) type StagedSteps = SortedMap<Edge, Staged>;

/// A clone shares its memory.
#[derive(Clone, Default)]
pub(crate) struct Stage {
    pub(crate) phase: Phase,
    /// G1: also those that change nothing yet. The sweep takes them away.
    pub(crate) steps: StagedSteps,
    pub(crate) uncounted: Uncounted,
    /// While it is open, the expiries as the commit would leave them.
    pub(crate) expiries: Expiries,
    /// The names that only its pieces have brought. No reader of the ledger sees them.
    pub(crate) hidden: NameSet,
    pub(crate) hidden_bytes: u64,
    /// The names that are stored, and that may have no mention.
    pub(crate) spare: NameSet,
    /// How many more mentions the second deadlines make than the first.
    pub(crate) pending_mentions: i64,
}

/// The order of the variants is part of the disk format.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Phase {
    #[default]
    Open,
    Committed,
    Aborted,
}

impl Stage {
    pub(crate) fn is_open(&self) -> bool {
        self.phase == Phase::Open
    }

    pub(crate) fn keeps_ids(&self) -> bool {
        self.is_open() || self.steps.len() > 0
    }

    /// Sets or removes steps, whose edges must ascend.
    pub(crate) fn assign(&mut self, steps: &[(Edge, Option<Staged>)]) {
        self.steps.assign(steps, |edge, before, after| {
            if before.is_some() != after.is_some() {
                self.uncounted.follow(edge, after.is_some());
            }
        });
    }

    pub(crate) fn outcome_of(&self, edge: Edge) -> Option<Presence> {
        self.steps.get(edge).map(Staged::outcome)
    }

    /// Takes in the expiries of a small write, but for those that the commit would replace.
    pub(crate) fn follow_expiries(&mut self, times: impl Iterator<Item = (Edge, Option<u64>)>) {
        self.expiries.assign(times.filter(|it| self.steps.get(it.0).is_none()));
    }

    /// The memberships that a commit would add or remove.
    pub(crate) fn joins(&self) -> impl Iterator<Item = (Edge, bool)> {
        let steps = self.steps.onward(Edge::link(Relation::Groups, Id(0), Id(0)));
        let joins =
            steps.take_while(|(edge, _)| self.is_open() && edge.relation == Relation::Groups);
        joins.map(|(edge, staged)| (edge, staged.outcome().is_some()))
    }

    /// Works out what a snapshot leaves out, from the state's `expiries`.
    pub(crate) fn restore(&mut self, expiries: &Expiries) {
        if self.is_open() {
            self.expiries = expiries.clone();
            let time = |staged: Staged| staged.outcome().and_then(Expiry::expiry);
            self.expiries.assign(self.steps.iter().map(|(edge, staged)| (edge, time(staged))));
        }
    }
}

impl Ledger {
    /// Whether a stage awaits its pieces or its commit.
    pub fn has_open_stage(&self) -> bool {
        self.stage.as_ref().is_some_and(Stage::is_open)
    }

    /// About how many [sweeps](Self::sweep) a stage that is over still needs. It is 0 only if there is
    /// no such stage.
    pub fn sweeps_for_stage(&self) -> usize {
        self.stage.as_ref().filter(|it| !it.is_open()).map_or(0, |stage| {
            let work = stage.steps.len() + stage.hidden.len() + stage.spare.len() / LOOKS_PER_NAME;
            1 + work / self.piece_len()
        })
    }

    pub(crate) fn is_sweeping_commit(&self) -> bool {
        self.stage.as_ref().is_some_and(|it| it.phase == Phase::Committed)
    }

    pub(crate) fn piece_len(&self) -> usize {
        self.stores.remains.limit.min(PIECE)
    }

    /// Opens a stage. G5: the last one must have been swept.
    pub fn open_stage(&mut self) {
        assert!(self.stage.is_none(), "there is a stage already");
        self.stage = Some(Stage { expiries: self.expiries.clone(), ..Stage::default() });
    }

    /// Gives up the open stage, if there is one. Nothing of it will ever count.
    pub fn abort_stage(&mut self) {
        if let Some(stage) = self.stage.as_mut().filter(|it| it.is_open()) {
            stage.phase = Phase::Aborted;
            stage.expiries = Expiries::default();
        }
    }

    /// Writes a piece of the open stage, which changes no answer.
    pub fn stage(&mut self, position: Position, piece: &Piece) -> Result<Delta, Error> {
        assert!(self.has_open_stage(), "a piece needs an open stage");
        self.pass(position);
        let delta = match &piece.0 {
            Content::Names(names) => self.stage_names(names),
            Content::Steps(steps) => self.stage_steps(steps),
        };
        self.write(delta)
    }

    fn stage_names(&mut self, names: &[(u8, String)]) -> Delta {
        let view = self.index.bare_view();
        let stage = self.stage.as_mut().expect("it is open");
        let mut named = Vec::with_capacity(names.len());
        for names in names.chunks(STRIDE) {
            let names =
                names.iter().map(|(space, name)| (Space::ALL[usize::from(*space)], &**name));
            // A small write may have brought one meanwhile.
            for ((space, name), _) in names.clone().zip(view.ids(names)).filter(|it| it.1.is_none())
            {
                let id = self.names.take(space);
                self.names.release(space, id);
                stage.hidden.insert(space, id);
                stage.spare.insert(space, id);
                stage.hidden_bytes += bytes_of_name(name.len());
                named.push((space, id, Some(name.into())));
            }
        }
        let mut delta = Delta::default();
        delta.set_names(named.into_iter());
        delta
    }

    /// A step of `None` takes back one that an earlier plan had.
    fn stage_steps(&mut self, steps: &[(StoredEdge, Option<Staged>)]) -> Delta {
        let steps = Vec::from_iter(steps.iter().map(|&(edge, staged)| (Edge::from(edge), staged)));
        let stage = self.stage.as_mut().expect("it is open");
        stage.assign(&steps);
        stage.expiries.assign(steps.iter().map(|&(edge, staged)| match staged {
            Some(staged) => (edge, staged.outcome().and_then(Expiry::expiry)),
            None => (edge, self.expiries.by_grant().get(edge)),
        }));
        let rewrites = self.rewrites(steps.into_iter(), |old, staged| Lifetime {
            after: staged.map_or(old.before, Staged::outcome),
            ..old
        });
        self.settle(&rewrites)
    }

    /// Gives each of `edges` the lifetime that `new` makes of its old one.
    fn rewrites<T>(
        &self,
        edges: impl Iterator<Item = (Edge, T)>,
        new: impl Fn(Lifetime, T) -> Lifetime,
    ) -> Vec<Rewrite> {
        let view = self.index.bare_view();
        let mut lifetime_of = view.lifetimes();
        let edges = prefetched(view, edges, |(edge, _)| (edge.relation.space(), edge.from));
        let rewrites = edges.map(|(edge, it)| {
            let old = lifetime_of(edge);
            Rewrite { edge, old, new: new(old, it) }
        });
        rewrites.filter(|it| it.old != it.new).collect()
    }

    /// Judges the request's key and preconditions (G4), and then commits the open stage or aborts it.
    /// `before` sees the state just before a commit. What expires by `unix_ms` is removed instead.
    pub fn commit_stage(
        &mut self,
        position: Position,
        unix_ms: u64,
        heading: &Heading<'_>,
        ending: &Ending,
        before: impl FnOnce(&Self),
    ) -> Result<(Outcome, Delta), Error> {
        assert!(self.has_open_stage(), "a commit needs an open stage");
        assert!(!ending.is_outdated(unix_ms), "a commit would add what has expired");
        self.pass(position);
        let outcome = self.judge(heading, FirstOutcome::Applied);
        if outcome != Outcome::Applied {
            self.abort_stage();
            return Ok((outcome, Delta::default()));
        }
        before(self);
        let earlier = self.index.pin();
        let (last_steps, lapsed) = ending.steps_at(unix_ms);
        let mut delta = self.stage_steps(&lapsed);
        let mut batch = Batch::new(earlier.view(), &mut self.names, &mut self.stores, self.edition);
        batch.resume(ending, || self.reverse.pin());
        let mut finished = batch.finish_with(&last_steps);
        delta.merge(finished.delta);
        delta.set_edge(Edge::COMMITTED, true);
        finished.delta = delta;

        let stage = self.stage.as_mut().expect("it is open");
        stage.phase = Phase::Committed;
        self.expiries = std::mem::take(&mut stage.expiries);
        stage.hidden = NameSet::default();
        stage.hidden_bytes = 0;
        let steps = stage.steps.clone();
        self.watches.tell(|| [Touch::Commit(steps.clone())]);
        let delta = self.publish(finished)?;

        let mut effects = self.take_effects();
        effects.states = Some([earlier.clone(), self.index.pin()]);
        let mut stores = self.stores.clone();
        let changes = ending.changes;
        let edition = self.edition;
        self.effects = effects.with_later(steps.len(), move || {
            let mut names = Names::default();
            Batch::new(earlier.view(), &mut names, &mut stores, edition).effects_of(changes, &steps)
        });
        Ok((outcome, delta))
    }

    /// Drops some of the deadlines that have lost, then the spare names, and then the stage.
    pub(crate) fn sweep_stage(&mut self) -> Result<Delta, Error> {
        let most = self.piece_len();
        let is_committed = self.is_sweeping_commit();
        let stage = self.stage.as_mut().expect("there is one to sweep");
        let edges = Vec::from_iter(stage.steps.iter().take(most).map(|(edge, _)| (edge, None)));
        stage.assign(&edges);
        let mut looks = (most - edges.len()) * LOOKS_PER_NAME;
        let rewrites =
            self.rewrites(edges.into_iter(), |old, _| Lifetime::plain(old.side(is_committed)));
        let mut delta = self.settle(&rewrites);

        let stage = self.stage.as_mut().expect("there is one to sweep");
        let mut unused = Vec::new();
        while looks > 0
            && let Some(names) = stage.spare.pop_some()
        {
            for (space, id) in names {
                let is_unused = self.names.mentions_of(space, id) == 0;
                looks = looks.saturating_sub(if is_unused { LOOKS_PER_NAME } else { 1 });
                unused.extend(is_unused.then_some((space, id)));
            }
        }
        self.free_names(unused, &mut delta);
        if let Some(stage) = self.stage.take_if(|it| it.steps.len() == 0 && it.spare.is_empty()) {
            assert!(stage.hidden.is_empty() && stage.pending_mentions == 0, "a stage left a trace");
            self.index.hide(None);
            if is_committed {
                delta.set_edge(Edge::COMMITTED, false);
            }
        }
        self.write(delta)
    }
}

//! Works out, on a fork, what the entries of a large or costly request must hold.
//!
//! It runs the very [`Batch`] that applies a small request, on the whole request at once. So staging
//! cannot change what a request means, and no piece ever reads another (G3).

use foldhash::{HashMap, HashSet};
use inforce_index::relate::plan::terms_name;
use inforce_index::{Edge, Id, Relation, Space};
use serde::{Deserialize, Serialize};

use super::piece::{Content, Ending, Piece, Staged};
use super::{Reading, Stage, StoredEdge};
use crate::batch::{Batch, Draft, Mode, Step};
use crate::names::{Names, mentioned_by};
use crate::safeguards::{Kept, kept_locked_out};
use crate::{Ledger, Op};

/// A piece of names ends once it has this many bytes.
const NAME_BYTES: usize = 32 << 10;

/// The sets that one commit may end. Beyond these, each edge is staged by itself.
const MAX_ENDED_SETS: usize = 1_000;

/// The steps of a request that needs no stage once its search is done.
const MAX_UNSTAGED_STEPS: usize = 5_000;

/// A commit can take back so many edges, of the facts that expire within so long of its plan.
const MAX_LAPSING: usize = 5_000;
const LAPSING_MS: u64 = 60_000;

/// What is to be logged next.
pub enum Plan {
    /// Names that the request brings. Once they have ids, it must be planned again.
    Names(Vec<Piece>),
    /// All that differs from what the stage has so far, and what the commit must do.
    Steps(Vec<Piece>, Ending),
}

/// The result of a request's search: whom each of its `revoke_all`s keeps locked out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings(Vec<(u32, String)>);

impl Findings {
    pub(crate) fn kept(&self) -> Vec<Kept<'_>> {
        self.0
            .iter()
            .map(|(change, name)| Kept { change: *change as usize, name: name.into() })
            .collect()
    }
}

impl Ledger {
    /// Does the search that applying `changes` needs. It also says whether one entry could then
    /// apply them.
    pub fn search(&self, changes: &[Op<'_>], unix_ms: u64) -> (Findings, bool) {
        let view = self.index.view();
        let kept = kept_locked_out(view, changes).into_iter();
        let findings = Findings(kept.map(|it| (it.change as u32, it.name.into_owned())).collect());
        let mut names = Names::beyond(view);
        let mut stores = self.stores.clone();
        let mut batch = Batch::new(view, &mut names, &mut stores, self.edition);
        batch.extend_with(changes, unix_ms, findings.kept(), || self.reverse.pin());
        let is_short =
            batch.last_steps().len() <= self.stores.remains.limit.min(MAX_UNSTAGED_STEPS);
        (findings, is_short)
    }

    /// Plans `changes` for the open stage of this fork, whose `reading` it is.
    pub fn plan(&self, changes: &[Op<'_>], unix_ms: u64, reading: &Reading) -> Plan {
        let plan = |ended_sets| self.plan_within(ended_sets, changes, unix_ms, reading);
        plan(MAX_ENDED_SETS).or_else(|| plan(0)).expect("a commit that ends no set has room")
    }

    /// There is none if the commit would have too much to write into the sets that it ends.
    fn plan_within(
        &self,
        ended_sets: usize,
        changes: &[Op<'_>],
        unix_ms: u64,
        reading: &Reading,
    ) -> Option<Plan> {
        let view = self.index.view();
        let mut names = Names::beyond(view);
        let mut stores = self.stores.clone();
        let mut batch = Batch::new(view, &mut names, &mut stores, self.edition);
        batch.mode = Mode::Stage { ended_sets };
        batch.extend(changes, unix_ms, || self.reverse.pin());
        let Draft { mut steps, ended_sets, reconditioned, fresh } = match batch.draft() {
            Ok(draft) => draft,
            Err(names) => return Some(Plan::Names(self.pieces_of_names(names))),
        };
        // Those are removals of what is not there. If one of its names comes, the plan is spoilt.
        steps.retain(|it| mentioned_by(it.edge).all(|(space, id)| id.0 < view.id_limit(space)));
        reading.note_plan(&steps, fresh.iter().map(|(space, _, name)| (space, name)));
        steps.sort_unstable_by_key(|step| step.edge);

        let reconditioned = HashSet::from_iter(reconditioned);
        let staged =
            |step: &Step| (step.edge, Staged::of(step, reconditioned.contains(&step.edge)));
        let is_in_ended_set = |step: &Step| {
            step.outcome.is_some() && ended_sets.contains_key(&(step.edge.relation, step.edge.from))
        };
        let most = super::PIECE;
        if steps.iter().filter(|step| is_in_ended_set(step)).nth(most).is_some() {
            return None;
        }
        let mut lapsing = self.expiring(&steps);
        let soon = lapsing.partition_point(|it| it.0 <= unix_ms + LAPSING_MS);
        let outdated_ms = lapsing.drain(soon.min(MAX_LAPSING)..).next().map(|it| it.0);
        let is_mark =
            |step: &Step| matches!(step.edge.relation, Relation::Traits | Relation::Departing);
        let last = steps.extract_if(.., |step| is_in_ended_set(step) || is_mark(step));
        let ending = Ending {
            changes: changes.len() as u32,
            sets: ended_sets
                .keys()
                .map(|&(it, owner)| Edge::link(it, owner, Id(0)).into())
                .collect(),
            steps: last.map(|step| staged(&step)).map(|(edge, it)| (edge.into(), it)).collect(),
            lapsing,
            outdated_ms,
        };
        let stage = self.stage.as_ref().expect("a plan needs an open stage");
        let differing = self.differing(stage, steps.iter().map(staged));
        let pieces =
            differing.chunks(self.piece_len()).map(|it| Piece(Content::Steps(it.to_vec())));
        Some(Plan::Steps(pieces.collect(), ending))
    }

    /// The edges that the sorted `steps` add for facts which expire, in the order of those times.
    fn expiring(&self, steps: &[Step]) -> Vec<(u64, StoredEdge)> {
        let time_of = |step: &Step| step.outcome?.expiry();
        let is_written = |tuple| steps.binary_search_by_key(&tuple, |step| step.edge).is_ok();
        let terms = HashMap::from_iter(steps.iter().filter_map(|step| {
            let time = time_of(step).filter(|_| self.stores.may_have_terms(step.edge))?;
            Some((self.index.bare_view().id(Space::Action, &terms_name(step.edge))?, time))
        }));
        let mut expiring = Vec::from_iter(steps.iter().filter_map(|step| {
            let time = match step.edge.relation {
                Relation::Text => step.outcome.and(terms.get(&step.edge.from).copied()),
                // An older tuple keeps its tombstone until an expiry takes both.
                Relation::Tombstones if !is_written(self.stores.tuple_of(step.edge)) => None,
                _ => time_of(step),
            };
            Some((time?, step.edge.into()))
        }));
        expiring.sort_by_key(|it| it.0);
        expiring
    }

    /// G2: what must be staged, again or no longer, for `stage` to have just the `wanted` steps.
    fn differing(
        &self,
        stage: &Stage,
        wanted: impl Iterator<Item = (Edge, Staged)>,
    ) -> Vec<(StoredEdge, Option<Staged>)> {
        let mut lifetime_of = self.index.bare_view().lifetimes();
        let mut had = stage.steps.iter().peekable();
        let mut differing = Vec::new();
        for (edge, staged) in wanted {
            while let Some((unwanted, _)) = had.next_if(|it| it.0 < edge) {
                differing.push((unwanted.into(), None));
            }
            // A small write that ends a whole set ends its second deadlines too.
            let is_there = had.next_if(|it| it.0 == edge).is_some_and(|it| it.1 == staged)
                && lifetime_of(edge).after == staged.outcome();
            differing.extend((!is_there).then_some((edge.into(), Some(staged))));
        }
        differing.extend(had.map(|(unwanted, _)| (unwanted.into(), None)));
        differing
    }

    fn pieces_of_names(&self, names: Vec<(Space, String)>) -> Vec<Piece> {
        let mut names = names.into_iter().peekable();
        let mut pieces = Vec::new();
        while names.peek().is_some() {
            let mut piece = Vec::new();
            let mut bytes = 0;
            while bytes < NAME_BYTES
                && piece.len() < self.piece_len()
                && let Some((space, name)) = names.next()
            {
                bytes += name.len();
                piece.push((space as u8, name));
            }
            pieces.push(Piece(Content::Names(piece)));
        }
        pieces
    }
}

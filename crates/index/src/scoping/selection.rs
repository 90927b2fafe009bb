//! Chooses the records, the names and the edges that a snapshot has for one scope.
//!
//! A name may be needed by an edge in any later record, so one pass finds what is kept, and a second
//! writes only that. Beside a large store, nearly all the time goes into passing over its records. So
//! before either, a few threads glance at each record, and list those that may matter.

use std::thread;

use foldhash::HashSet;
use inforce_protocol::{Audience, ServerScope};

use super::{Audiences, named_by, told_of};
use crate::edge::{IdLimits, Key};
use crate::layout::node::{Entry, Node};
use crate::layout::set::Keys;
use crate::relate::plan::Belonging;
use crate::write::catalog::LOOKAHEAD;
use crate::{Damaged, Edge, Id, Lifetime, Relation, Space, View};

/// What is kept of a record, as bits.
const SOME_EDGES: u8 = 1;
const NAME: u8 = 2;

/// The rest of a node's cores are left to its log and its leases.
const MOST_THREADS: usize = 4;
const LEAST_IDS_A_THREAD: usize = 1 << 18;

pub(crate) struct Selection<'a> {
    scope: &'a ServerScope,
    audiences: Audiences<'a>,
    /// Those whose tuples are kept, in order, with their audiences.
    labels: Vec<(Id, Audience)>,
    kept: [Vec<u8>; Space::ALL.len()],
}

impl<'a> Selection<'a> {
    pub(crate) fn new(view: View<'a>, scope: &'a ServerScope) -> Result<Self, Damaged> {
        let mut audiences = Audiences::new(view);
        let mut labels = Vec::new();
        for id in (0..view.id_limit(Space::Action)).map(Id) {
            if view.stores_none(Space::Action, id, &[Relation::Plan]) {
                continue;
            }
            audiences.note_model(id);
            if let Some(Belonging::Label(_)) = audiences.belonging(id) {
                labels.extend(
                    audiences.of_label(id).filter(|&it| scope.is_in(it)).map(|it| (id, it)),
                );
            }
        }
        let kept = Space::ALL.map(|space| vec![0; view.id_limit(space).max(1) as usize]);
        let mut selection = Self { scope, audiences, labels, kept };
        selection.kept[Space::Action as usize][Edge::STORES_WITHHELD.from.0 as usize] = SOME_EDGES;
        for space in Space::ALL {
            if space != Space::Resource || scope.is_in(Audience::Grants) {
                selection.search(space)?;
            }
        }
        Ok(selection)
    }

    /// For each space, one more than the highest id that is kept.
    pub(crate) fn id_limits(&self) -> IdLimits {
        let limit = |kept: &Vec<u8>| kept.iter().rposition(|&it| it != 0).map_or(0, |id| id + 1);
        self.kept.each_ref().map(|kept| limit(kept) as u32)
    }

    /// The first id from `first` on of which anything is kept, and whether its name is.
    pub(crate) fn next_kept(&self, space: Space, first: u32) -> Option<(Id, bool)> {
        let onward = (first..).map(Id).zip(&self.kept[space as usize][first as usize..]);
        onward.filter(|it| *it.1 != 0).map(|(id, kept)| (id, kept & NAME != 0)).next()
    }

    /// Puts into `out` the entries that are kept of one record, in order.
    pub(crate) fn entries(
        &mut self,
        space: Space,
        id: Id,
        out: &mut Vec<(Relation, Entry)>,
    ) -> Result<(), Damaged> {
        out.clear();
        if self.kept[space as usize][id.0 as usize] & SOME_EDGES != 0 {
            self.visit(space, id, |_, _, relation, entry| out.push((relation, entry)))?;
        }
        if (space, id) == (Space::Action, Edge::STORES_WITHHELD.from) {
            let grants = (!self.scope.is_in(Audience::Grants)).then_some(Edge::GRANTS_WITHHELD);
            out.extend([Edge::STORES_WITHHELD].into_iter().chain(grants).map(|mark| {
                (mark.relation, Entry { key: mark.key(), child: 0, lifetime: Lifetime::LASTING })
            }));
            // The same record may be a person's, whose set comes after these marks.
            out.sort_by_key(|it| it.0);
        }
        Ok(())
    }

    fn search(&mut self, space: Space) -> Result<(), Damaged> {
        let view = self.audiences.view;
        let mut untold = HashSet::default();
        let candidates = self.candidates(space)?;
        for (nth, &id) in candidates.iter().enumerate() {
            view.prefetch_ids(candidates.get(nth + LOOKAHEAD).map(|&it| (space, it)).into_iter());
            self.visit(space, id, |this, audience, relation, entry| {
                this.kept[space as usize][id.0 as usize] |= SOME_EDGES;
                for (space, id) in named_by(Edge::with_key(relation, id, entry.key)) {
                    let Some(kept) = this.kept[space as usize].get_mut(id.0 as usize) else {
                        continue;
                    };
                    let is_told = |name: String| told_of(&name, relation, this.scope).count() > 0;
                    if audience != Audience::Common {
                        *kept |= NAME;
                    } else if *kept & NAME == 0 && !untold.contains(&(relation, space, id)) {
                        match view.name(space, id).is_some_and(is_told) {
                            true => *kept |= NAME,
                            false => _ = untold.insert((relation, space, id)),
                        }
                    }
                }
            })?;
        }
        Ok(())
    }

    /// The records that may have an edge in the scope, in order.
    fn candidates(&self, space: Space) -> Result<Vec<Id>, Damaged> {
        let limit = self.audiences.view.id_limit(space);
        if limit as usize <= LEAST_IDS_A_THREAD {
            return self.glance(space, 0..limit);
        }
        let threads = thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
        let each = (limit as usize).div_ceil(threads.min(MOST_THREADS)).max(LEAST_IDS_A_THREAD);
        thread::scope(|scope| {
            let shares =
                (0..limit).step_by(each).map(|first| first..limit.min(first + each as u32));
            let threads =
                Vec::from_iter(shares.map(|ids| scope.spawn(move || self.glance(space, ids))));
            let found = threads.into_iter().map(|it| it.join().expect("a glance cannot panic"));
            Ok(found.collect::<Result<Vec<_>, _>>()?.concat())
        })
    }

    fn glance(&self, space: Space, ids: std::ops::Range<u32>) -> Result<Vec<Id>, Damaged> {
        let state = self.audiences.view.state;
        let heads = state.heads(space)?;
        let mut found = Vec::new();
        for id in ids.map(Id) {
            heads.prefetch_record(state.region, Id(id.0 + 2 * LOOKAHEAD as u32));
            let record = state.record_from(heads.get(id)?, space, id)?;
            let mut sets = record.map(|it| it.sets()).unwrap_or_default();
            while let Some(root) = sets.next()? {
                if self.may_keep_of(root) {
                    found.push(id);
                    break;
                }
            }
        }
        Ok(found)
    }

    /// A set of one leaf has no tuple in the scope unless one of its labels lies between the ends.
    #[inline]
    fn may_keep_of(&self, root: Node<'_>) -> bool {
        match root.shape.relation() {
            Relation::Grants => self.scope.is_in(Audience::Grants),
            relation if relation.holds_tuples() && root.shape.height() == 0 => {
                let first = root.key(0).to();
                let next = self.labels.get(self.labels.partition_point(|it| it.0 < first));
                next.is_some_and(|it| it.0 <= root.key(root.len() - 1).to())
            }
            _ => true,
        }
    }

    /// Visits each entry of one record that is in the scope.
    #[inline]
    fn visit(
        &mut self,
        space: Space,
        id: Id,
        mut visit: impl FnMut(&mut Self, Audience, Relation, Entry),
    ) -> Result<(), Damaged> {
        let state = self.audiences.view.state;
        let mut sets = state.record(space, id)?.map(|record| record.sets()).unwrap_or_default();
        while let Some(root) = sets.next()? {
            let relation = root.shape.relation();
            if relation.holds_tuples() || relation == Relation::Tombstones {
                self.visit_tuples(root, &mut visit)?;
                continue;
            }
            let mut keys = Keys::from(state, root, Key::FIRST)?;
            let mut of_set = None;
            while let Some(entry) = keys.next_stored()? {
                let edge = Edge::with_key(relation, id, entry.key);
                let audience = of_set.or_else(|| self.audiences.of(edge));
                let audience = audience.filter(|&it| self.scope.is_in(it));
                audience.inspect(|&it| visit(self, it, relation, entry));
                // Any other set has one audience for all its edges.
                if relation != Relation::Departures {
                    let Some(audience) = audience else { break };
                    of_set = Some(audience);
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn visit_tuples(
        &mut self,
        root: Node<'a>,
        visit: &mut impl FnMut(&mut Self, Audience, Relation, Entry),
    ) -> Result<(), Damaged> {
        let state = self.audiences.view.state;
        let mut lowest = Id(0);
        while let Some(&(label, audience)) =
            self.labels.get(self.labels.partition_point(|it| it.0 < lowest))
        {
            let mut keys = Keys::from(state, root, Key::new(label, Id(0)))?;
            lowest = loop {
                match keys.next_stored()? {
                    None => return Ok(()),
                    Some(entry) if entry.key.to() != label => break entry.key.to(),
                    Some(entry) => visit(self, audience, root.shape.relation(), entry),
                }
            };
        }
        Ok(())
    }
}

//! Makes the state of what a batch has come to: settles expiries and names, and writes both regions.

use foldhash::HashSet;
use inforce_index::{Delta, Edge, Expiry, Id, Lifetime, Relation, Space};

use crate::batch::Finished;
use crate::case::people::is_person;
use crate::names::mentioned_by;
use crate::reads::name_of;
use crate::size::{bytes_of_name, name_bytes_after};
use crate::stage::Touch;
use crate::{Effects, Error, Ledger};

/// An edge that the index is to store otherwise than it does.
#[derive(Clone, Copy)]
pub(crate) struct Rewrite {
    pub(crate) edge: Edge,
    pub(crate) old: Lifetime,
    pub(crate) new: Lifetime,
}

impl Ledger {
    pub(crate) fn publish(&mut self, finished: Finished) -> Result<Delta, Error> {
        let Finished { differences, fresh, mut delta, touches, effects, people } = finished;
        self.case_index.new_people.extend(people);
        let before = effects.implies_any().then(|| self.index.pin());
        self.watches
            .tell(|| touches.into_iter().chain(differences.iter().filter_map(|it| it.touch())));
        let times = differences.iter().map(|it| (it.edge, it.after.and_then(Expiry::expiry)));
        self.expiries.assign(times.clone());
        let mut open = self.stage.as_mut().filter(|it| it.is_open());
        open.iter_mut().for_each(|stage| stage.follow_expiries(times.clone()));
        // In place, which spares a copy.
        let rewrites = Vec::from_iter(differences.into_iter().map(|it| {
            // G1: until the commit a staged value stays. G5: afterwards a write replaces both.
            let staged = open.as_ref().and_then(|stage| stage.outcome_of(it.edge));
            let new = Lifetime { before: it.after, after: staged.unwrap_or(it.after) };
            Rewrite { edge: it.edge, old: it.stored, new }
        }));
        delta.merge(self.settle(&rewrites));
        // A name that ends up in no edge gives its id back.
        delta.set_names(fresh.into_iter().filter_map(|(space, id, name)| {
            let is_unused = self.names.release(space, id);
            if is_unused {
                self.names.free(space, id);
            }
            (!is_unused).then_some((space, id, Some(name)))
        }));
        delta.find_emptied_sets(self.index.bare_view());
        let delta = self.write(delta)?;
        let states = before.map(|before| [before, self.index.pin()]);
        self.effects = Effects { states, ..effects };
        Ok(delta)
    }

    /// Counts the mentions of `rewrites`, and returns them with the names that go. An edge mentions
    /// its names while it has a first deadline.
    pub(crate) fn settle(&mut self, rewrites: &[Rewrite]) -> Delta {
        let mut delta = Delta::from_iter(rewrites.iter().map(|it| (it.edge, it.new)));
        if let Some(stage) = &mut self.stage {
            stage.pending_mentions += rewrites.iter().map(Rewrite::pending_mentions).sum::<i64>();
        }
        // Only once every new mention is counted can a name be seen to have none left.
        let added = rewrites.iter().filter(|it| it.old.before.is_none() && it.new.before.is_some());
        for (space, id) in added.flat_map(|it| mentioned_by(it.edge)) {
            if self.names.mention(space, id) {
                self.reveal(space, id);
            }
        }
        let removed =
            rewrites.iter().filter(|it| it.old.before.is_some() && it.new.before.is_none());
        let mentions = removed.clone().flat_map(|it| mentioned_by(it.edge));
        let mut freed =
            Vec::from_iter(mentions.filter(|&(space, id)| self.names.release(space, id)));
        self.remember(removed.clone().map(|it| it.edge), &freed);
        if self.stage.is_some() && self.index.view().is_committed() {
            // These came with the commit, and go before the sweep has counted their mentions.
            let is_brief = |it: &&Rewrite| {
                it.old.before.is_none() && it.old.after.is_some() && it.new.after.is_none()
            };
            let brief = rewrites.iter().filter(is_brief).map(|it| it.edge);
            self.remember(brief.clone(), &Vec::from_iter(brief.flat_map(mentioned_by)));
        }
        if let Some(stage) = self.stage.as_mut().filter(|stage| stage.keeps_ids()) {
            // Whoever finds a record of a plan by its name expects its entries, so those go at once.
            let entries = removed.filter(|it| it.edge.relation == Relation::Plan);
            let erased = HashSet::from_iter(entries.map(|it| (Space::Action, it.edge.from)));
            let spare = freed.extract_if(.., |it| !erased.contains(it));
            spare.for_each(|(space, id)| stage.spare.insert(space, id));
        } else if let Some(stage) = &mut self.stage {
            // Freeing a person's name takes more, for which the last piece of a sweep has no room.
            let view = self.index.bare_view();
            let is_persons = |&mut (space, id): &mut _| {
                space == Space::Subject && is_person(view, &name_of(view, space, id))
            };
            freed.extract_if(.., is_persons).for_each(|(space, id)| stage.spare.insert(space, id));
        }
        self.free_names(freed, &mut delta);
        delta
    }

    /// Frees names that nothing mentions.
    pub(crate) fn free_names(&mut self, names: Vec<(Space, Id)>, delta: &mut Delta) {
        for &(space, id) in &names {
            self.names.free(space, id);
            self.reveal(space, id);
            self.stage.iter_mut().for_each(|stage| _ = stage.spare.remove(space, id));
        }
        delta.set_names(names.into_iter().map(|(space, id)| (space, id, None)));
    }

    /// Stops hiding a name that only a stage had brought, if this is one.
    fn reveal(&mut self, space: Space, id: Id) {
        if let Some(stage) = &mut self.stage
            && stage.hidden.remove(space, id)
        {
            let name = self.index.bare_view().name(space, id).expect("a hidden name is stored");
            stage.hidden_bytes -= bytes_of_name(name.len());
            self.watches.tell(|| Touch::name(space, &name));
        }
    }

    /// Applies `delta` to both regions, and to all that follows from their names. Returns it with
    /// the edges that do.
    pub(crate) fn write(&mut self, mut delta: Delta) -> Result<Delta, Error> {
        self.follow_people(&mut delta);
        if !delta.is_empty() {
            let view = self.index.bare_view();
            self.watches.tell(|| {
                let touches = delta.names().filter_map(|(space, id, name)| match name {
                    Some(name) => Some(Touch::name(space, name)),
                    None => Some(Touch::name(space, &view.name(space, id)?)),
                });
                touches.flatten()
            });
            self.name_bytes = name_bytes_after(self.name_bytes, view, &delta);
            self.case_index.follow(view, &delta);
            self.reverse.follow(&delta)?;
            // The index takes one delta at each position. After a skip an entry may write several
            // (S1), so the index then runs ahead, until the snapshot that founds the next history.
            let position = self.position().max(self.index.writer().position().next());
            let encoded = delta.encode();
            self.index.writer().apply(&encoded, position)?;
            self.journal.iter_mut().for_each(|journal| journal.note(&delta, &encoded));
            self.search_cache.follow(self.index.bare_view(), &delta);
            self.case_index.note_leavers(self.index.bare_view(), delta.edges());
        }
        if let Some(stage) = &self.stage {
            self.index.hide(Some(&stage.hidden));
        }
        self.reverse.forward = self.stores.remains.has_sets().then(|| self.index.pin());
        Ok(delta)
    }
}

impl Rewrite {
    /// What it adds to the mentions that a commit would add.
    fn pending_mentions(&self) -> i64 {
        let gain = |it: Lifetime| i64::from(it.after.is_some()) - i64::from(it.before.is_some());
        (gain(self.new) - gain(self.old)) * mentioned_by(self.edge).count() as i64
    }
}

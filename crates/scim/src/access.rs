//! Translates an identity provider's SCIM operations into ordinary changes to access.
//!
//! Three rules keep a provider from undoing an administrator's work. Its deactivation is a membership
//! of [`DEACTIVATED`], so it never has cause to `resume` anybody. Whoever it takes out of the reach of
//! a suspension is suspended in their own name, at the same position. And whoever it takes out of a
//! group that is blocked keeps a tombstone of that membership.

use std::cell::OnceCell;
use std::collections::HashMap;

use inforce_api::{
    ADOPTABLE, Change, DEACTIVATED, HeldGrant, MAX_CHANGES, MAX_REQUEST_BYTES, Name, Problem,
    ProblemKind, Timestamp, TypedId,
};
use inforce_ledger::{
    Edition, Ledger, MAX_CONDITION_BYTES, Op, Pin, StoredTuple, Triple, also_covered,
    condition_bytes, fold_subject,
};

use crate::{Error, MAX_UNLISTED};

/// Moving so much of a context takes as long as a change.
const CONTEXT_BYTES_A_CHANGE: usize = 64;

/// Who the administrators are.
#[derive(Clone, Copy)]
pub struct Staff<'a> {
    /// Whether one has this name.
    pub is_administrator: &'a dyn Fn(&str) -> bool,
    /// Whether that one has the right `provision`.
    pub may_provision: &'a dyn Fn(&str) -> bool,
}

impl Staff<'_> {
    pub(crate) const NOBODY: Self =
        Self { is_administrator: &|_| false, may_provision: &|_| false };
}

/// Collects the changes of one position.
pub(crate) struct Access<'a> {
    /// The state before them.
    pub(crate) ledger: &'a Ledger,
    /// The same, if it has stores. Taken late, since that waits for the reverse index.
    pin: OnceCell<Option<Pin>>,
    staff: Staff<'a>,
    /// See [`LogEntry::ignores_case`](crate::LogEntry::ignores_case).
    ignores_case: bool,
    changes: Vec<Change>,
    /// How many of them count towards the limits on a request.
    counted_changes: usize,
    /// The bytes of the names in those.
    counted_bytes: usize,
    /// The grants and the tuples that they move, which another spelling may have too.
    moved_grants: HashMap<[Name; 3], Option<Timestamp>>,
    moved_tuples: HashMap<[String; 4], StoredTuple>,
    /// Whether they leave members or tuples that the operation must still take out.
    pub(crate) is_partial: bool,
}

impl<'a> Access<'a> {
    pub(crate) fn new(ledger: &'a Ledger, staff: Staff<'a>, ignores_case: bool) -> Self {
        Self {
            ledger,
            pin: Default::default(),
            staff,
            ignores_case,
            changes: Default::default(),
            counted_changes: 0,
            counted_bytes: 0,
            moved_grants: HashMap::new(),
            moved_tuples: HashMap::new(),
            is_partial: false,
        }
    }

    pub(crate) fn finish(self) -> Vec<Change> {
        self.changes
    }

    /// Spends the fuel of one change. Each loop that the request does not bound ends once this fails.
    /// Its result is then wrong, and the entry applies nothing.
    pub(crate) fn pay(&self) -> bool {
        self.ledger.pay_for_provider(1)
    }

    pub(crate) fn is_deactivated(&self, user: &Name) -> bool {
        self.ledger.is_member(user, DEACTIVATED)
    }

    /// Whether no user may take `name`. Members share a name's grants and its lock-outs, and the
    /// tokens of a deactivated administrator would work again once the name was active. Deleting a
    /// user who is called `user:ana` would take all that `ana` holds.
    pub(crate) fn is_reserved(&self, name: &Name) -> bool {
        also_covered(name).is_some()
            || self.has_members(name)
            || (self.is_deactivated(name) && self.is_administrator(name))
    }

    pub(crate) fn is_administrator(&self, name: &str) -> bool {
        (self.staff.is_administrator)(name)
    }

    pub(crate) fn may_provision(&self, name: &str) -> bool {
        (self.staff.may_provision)(name)
    }

    /// The other subjects that a provider cannot tell from `name`.
    pub(crate) fn known_spellings(&self, name: &Name) -> Vec<Name> {
        let others = self.ignores_case.then(|| self.ledger.other_spellings(name));
        others.into_iter().flatten().take_while(|_| self.pay()).collect()
    }

    pub(crate) fn unknown_folded_spelling(&self, name: &Name) -> Option<Name> {
        let folded = Name::new(&*fold_subject(name)).ok()?;
        (self.ignores_case && folded != *name && !self.ledger.knows_subject(&folded))
            .then_some(folded)
    }

    pub(crate) fn is_same_name(&self, one: &Name, other: &Name) -> bool {
        one == other || (self.ignores_case && fold_subject(one) == fold_subject(other))
    }

    pub(crate) fn has_members(&self, name: &Name) -> bool {
        self.ledger.members_of(name, 2).any(|member| member != *name)
    }

    pub(crate) fn has_members_from(&self, name: &Name, count: usize) -> bool {
        self.ledger.members_of(name, count).take_while(|_| self.pay()).count() == count
    }

    pub(crate) fn is_handed_over(&self, name: &Name) -> bool {
        self.ledger.is_member(name, ADOPTABLE)
    }

    /// Whether a group of this name would take over tuples, such as those of its members in a store.
    pub(crate) fn is_object(&self, name: &Name) -> bool {
        self.pin().is_some_and(|pin| pin.tuples_on(name).next().is_some())
    }

    /// Whether taking away the tuples on `name` may take more than a millisecond.
    pub(crate) fn is_object_of_many(&self, name: &Name) -> bool {
        const MANY: usize = 250;
        self.pin().is_some_and(|pin| pin.tuples_on(name).nth(MANY).is_some())
    }

    /// Whether copying the contexts of the tuples of `name` may take more than a millisecond.
    pub(crate) fn has_long_contexts(&self, name: &Name) -> bool {
        const MANY_BYTES: usize = 64 << 10;
        let mut bytes = 0;
        let conditions = self.pin().into_iter().flat_map(|pin| tuples(pin, name));
        conditions.filter_map(|it| it.condition).any(|it| {
            bytes += condition_bytes(&it.context);
            bytes > MANY_BYTES
        })
    }

    /// Whether `name` has a grant, a tuple, or a group other than the deactivated.
    pub(crate) fn holds_anything(&self, name: &Name) -> bool {
        self.ledger.groups_of(name).any(|it| it.as_str() != DEACTIVATED)
            || self.ledger.grants_of(name).next().is_some()
            || self.pin().is_some_and(|pin| pin.tuples_of(name).any(|it| !it.is_wildcard()))
    }

    /// Whether a rename of `name` has anything to move. A tombstone gives nothing, but carries a block.
    pub(crate) fn has_anything_to_move(&self, name: &Name) -> bool {
        self.holds_anything(name)
            || (self.ledger.edition() >= Edition::Third
                && self
                    .pin()
                    .is_some_and(|pin| pin.tombstones_of(name).any(|it| !it.is_wildcard())))
    }

    /// Whether `name` is deactivated, and would have grants or groups again if that were lifted.
    pub(crate) fn withholds_access(&self, name: &Name) -> bool {
        self.is_deactivated(name) && self.holds_anything(name)
    }

    /// Suspends the group each time, so that the user is locked out whatever was done to it.
    pub(crate) fn deactivate(&mut self, user: &Name) {
        self.suspend(&deactivated());
        self.take_away(Change::Join { subject: user.clone(), group: deactivated() });
    }

    /// Only an administrator can end this.
    pub(crate) fn suspend(&mut self, subject: &Name) {
        self.take_away(Change::Suspend { subject: subject.clone() });
    }

    pub(crate) fn activate(&mut self, user: &Name) -> Result<(), Error> {
        if !self.is_deactivated(user) {
            return Ok(());
        }
        self.push(Change::Leave { subject: user.clone(), group: deactivated() })
    }

    /// Joins a member whom the directory lists too. That takes twice the time, and so counts twice.
    pub(crate) fn enroll(&mut self, member: Name, group: Name) -> Result<(), Error> {
        self.counted_changes += 1;
        self.join(member, group)
    }

    fn join(&mut self, subject: Name, group: Name) -> Result<(), Error> {
        self.push(Change::Join { subject, group })
    }

    /// How many members one part may [remove](Self::remove), since each may need a tombstone too.
    pub(crate) fn most_removed(&self) -> usize {
        let may_keep_blocks =
            self.ledger.edition() >= Edition::Third && self.ledger.has_bound_stores();
        if may_keep_blocks { MAX_UNLISTED / 2 } else { MAX_UNLISTED }
    }

    /// Takes `members` out of the group that was called `before` this position, and is `now`. They
    /// keep its blocks.
    pub(crate) fn remove(&mut self, members: &[Name], [before, now]: [&Name; 2]) {
        self.take_out(members.iter().cloned(), [before, now]);
        let ledger = self.ledger;
        if ledger.edition() < Edition::Third || members.is_empty() {
            return;
        }
        for group in [before].into_iter().chain((now != before).then_some(now)) {
            let mut tombstones_of = ledger.tombstones_for_leaving(group);
            let members = members.iter().take_while(|_| !ledger.is_out_of_fuel());
            for member in members.filter(|it| ledger.is_member(it, group)) {
                for tombstone in tombstones_of(member) {
                    let tombstone =
                        if group == now { Some(tombstone) } else { tombstone.renamed(group, now) };
                    match tombstone.and_then(|it| it.write(None)) {
                        Some(change) => self.take_away(change),
                        // Its names are too long for a tuple.
                        None => self.suspend(member),
                    }
                }
            }
        }
    }

    /// The same, but only a group that has been offboarded leaves them its blocks.
    fn take_out(&mut self, members: impl Iterator<Item = Name>, [before, now]: [&Name; 2]) {
        let ledger = self.ledger;
        let groups = [before].into_iter().chain((now != before).then_some(now));
        // Only an administrator can deactivate a group, so that counts as a suspension.
        let groups = Vec::from_iter(groups.map(|it| (it, ledger.locks_out(it))));
        for member in members.take_while(|_| !ledger.is_out_of_fuel()) {
            let joined = groups.iter().filter(|(group, _)| ledger.is_member(&member, group));
            // None if the member is in neither.
            let suspended = joined.map(|&(_, suspended)| suspended).max();
            if suspended.is_none() {
                continue;
            }
            if suspended == Some(true) {
                self.suspend(&member);
            }
            self.take_away(Change::Leave { subject: member, group: now.clone() });
        }
    }

    /// Takes every member out of a group that has been offboarded, whoever put them there. After
    /// `revoke_all`, a `leave` offboards its bound tuple, and so lifts no block.
    pub(crate) fn disband(&mut self, group: &Name) {
        self.take_out(self.ledger.members_of(group, usize::MAX), [group; 2]);
    }

    /// Deletes a group that the directory does not list. It stays handed over until its last part.
    pub(crate) fn delete_handed_over(&mut self, group: &Name) {
        self.offboard(group);
        self.is_partial |= self.has_members_from(group, MAX_UNLISTED);
        self.take_out(self.ledger.members_of(group, MAX_UNLISTED), [group; 2]);
        if self.is_partial {
            self.take_away(Change::Join { subject: group.clone(), group: adoptable() });
        }
    }

    /// Vacates a group's name, and takes out the `listed` members, or some others if there are none.
    pub(crate) fn disband_partly(&mut self, group: &Name, listed: Vec<Name>) {
        self.is_partial = true;
        self.vacate(group);
        let others = if listed.is_empty() { MAX_UNLISTED } else { 0 };
        self.take_out(listed.into_iter().chain(self.ledger.members_of(group, others)), [group; 2]);
    }

    /// Vacates a name, and treats the tuples whose object it is as `revoke_all` treats its own. If
    /// those are too many for one position, it takes some, and [is partial](Self::is_partial).
    pub(crate) fn offboard(&mut self, name: &Name) {
        let pin = self.pin().cloned();
        let on_it = pin.iter().flat_map(|pin| pin.tuples_on(name)).filter(|it| !it.is_bound);
        let mut bytes = 0;
        // The last part of a group's deletion also gives up its name.
        let room = MAX_UNLISTED - usize::from(self.ledger.edition() >= Edition::Third);
        for tuple in on_it {
            if self.changes.len() >= room || bytes > MAX_CONDITION_BYTES / 2 || !self.pay() {
                self.is_partial = true;
                break;
            }
            bytes += tuple.condition.as_ref().map_or(0, |it| condition_bytes(&it.context));
            self.changes.extend(tuple.offboard());
        }
        self.vacate(name);
    }

    /// Leaves nothing for the next holder of a name, except that suspensions and blocks stay with it.
    pub(crate) fn vacate(&mut self, name: &Name) {
        if self.ledger.is_in_suspended_group(name) {
            self.suspend(name);
        }
        self.take_away(Change::RevokeAll { subject: name.clone() });
    }

    /// Says that a group has given up its `name`, which has been vacated. It changes nothing, but shows
    /// the directory what has happened if the changes are repeated by hand.
    pub(crate) fn give_up(&mut self, name: &Name) {
        if self.ledger.edition() >= Edition::Third {
            self.take_away(Change::Leave { subject: name.clone(), group: adoptable() });
        }
    }

    /// Moves grants, tuples, groups, members and any suspension to another name.
    pub(crate) fn transfer(&mut self, old: &Name, new: &Name) -> Result<(), Error> {
        let ledger = self.ledger;
        for HeldGrant { action, resource, expires_at, .. } in ledger.grants_of(old) {
            let expires_at = self.merged_expiry([new, &action, &resource], expires_at);
            self.push(Change::Grant { subject: new.clone(), action, resource, expires_at })?;
        }
        // `revoke_all` would leave a tombstone under the old name. In a cycle of groups, it would
        // also give that name the new one's lock-out.
        let must_leave = ledger.has_bound_stores()
            || (ledger.members_of(old, 1).next().is_some() && ledger.locks_out(new));
        for group in ledger.groups_of(old).filter(|it| it != old && it.as_str() != DEACTIVATED) {
            self.join(new.clone(), group.clone())?;
            if must_leave {
                self.push(Change::Leave { subject: old.clone(), group })?;
            }
        }
        let mut tombstones_of =
            self.rows_may_block(old, "group").then(|| ledger.tombstones_for_leaving(old));
        for member in ledger.members_of(old, MAX_CHANGES).filter(|it| it != old) {
            let tombstones = tombstones_of.as_mut().map(|of| of(&member)).unwrap_or_default();
            self.join(member.clone(), new.clone())?;
            self.push(Change::Leave { subject: member, group: old.clone() })?;
            tombstones.iter().filter_map(|it| it.write(None)).try_for_each(|it| self.push(it))?;
        }
        if tombstones_of.is_some() {
            let nestings = ledger.tombstones_for_renaming(old, new);
            nestings.iter().filter_map(|it| it.write(None)).try_for_each(|it| self.push(it))?;
        }
        let sheds_blocks =
            || fold_subject(old) != fold_subject(new) && self.rows_may_block(old, "user");
        if ledger.is_suspended(old) || sheds_blocks() {
            self.push(Change::Suspend { subject: new.clone() })?;
        }
        self.move_tuples(old, new)
    }

    /// Whether `name` is of this `kind`, and an application's rows may block it. No rename reaches those.
    fn rows_may_block(&self, name: &Name, kind: &str) -> bool {
        self.ledger.edition() >= Edition::Third
            && also_covered(name).is_none()
            && TypedId::of_subject(name).is_some_and(|it| it.kind == kind)
            && self.ledger.rows_may_block(kind)
    }

    /// When a grant that is being moved expires. If its new subject has it too, the later time counts.
    fn merged_expiry(&mut self, names: [&Name; 3], own: Option<Timestamp>) -> Option<Timestamp> {
        let ledger = self.ledger;
        if ledger.edition() < Edition::Third {
            return own;
        }
        let [subject, action, resource] = names.map(Name::as_str);
        let stored = || ledger.find_grant(Triple { subject, action, resource });
        let merged = self.moved_grants.entry(names.map(Name::clone));
        let merged = merged.or_insert_with(|| stored().map_or(own, |it| it.expires_at));
        *merged = merged.zip(own).map(|(one, other)| one.max(other));
        *merged
    }

    /// Refuses a name that a tuple cannot spell, since going on would shed that tuple.
    fn move_tuples(&mut self, old: &Name, new: &Name) -> Result<(), Error> {
        let Some(pin) = self.pin().cloned() else { return Ok(()) };
        let keeps_blocks = ["user", "group"].iter().any(|kind| self.rows_may_block(old, kind));
        for tuple in tuples(&pin, old).filter(|it| !it.is_bound) {
            if self.is_sourced(&tuple) {
                self.keep_sourced_block(&tuple, old, new)?;
                continue;
            }
            let unspellable = Error::unspellable;
            let moved = tuple.renamed(old, new).ok_or_else(unspellable)?;
            // Whether the new name has the tuple already or not, no block may get weaker.
            let key =
                [&moved.store, &moved.user, &moved.relation, &moved.object].map(String::clone);
            match self.moved_tuples.get(&key).cloned().or_else(|| pin.find_tuple(&moved)) {
                _ if moved.is_circular() => {}
                Some(existing) if existing.covers(&moved) => {}
                Some(existing) if !moved.covers(&existing) => {
                    return Err(Error::Taken("name".to_owned()));
                }
                existing => {
                    // What the new name had gives way, with any condition that it has.
                    let changes =
                        existing.iter().map(StoredTuple::delete).chain([moved.write(None)]);
                    for change in changes {
                        self.push(change.ok_or_else(unspellable)?)?;
                    }
                    if self.ledger.edition() >= Edition::Third {
                        self.moved_tuples.insert(key, moved);
                    }
                }
            }
            self.push(tuple.delete().ok_or_else(unspellable)?)?;
            if keeps_blocks
                && tuple.can_deny
                && also_covered(&tuple.object).is_some_and(|it| it == old.as_str())
            {
                let tombstone = StoredTuple { is_tombstone: true, ..tuple };
                self.push(tombstone.write(None).ok_or_else(unspellable)?)?;
            }
        }
        Ok(())
    }

    /// No rename reaches a source's rows, and its feed would never remove a tuple that had been moved.
    fn is_sourced(&self, tuple: &StoredTuple) -> bool {
        let store = || self.ledger.store_id(&tuple.store);
        let mut sources = self.ledger.sources().iter().map(|(_, source)| source);
        sources.any(|it| it.owns(&tuple.object, &tuple.relation) && store() == Some(&it.store))
    }

    /// Refuses a `name` that has been given up, while a source's rows would give access to its next
    /// holder. No offboarding reaches those.
    pub(crate) fn leave_rows_behind(&self, name: &Name, unix_ms: u64) -> Result<(), Error> {
        let ledger = self.ledger;
        if ledger.edition() < Edition::Fifth || ledger.sources().iter().next().is_none() {
            return Ok(());
        }
        let mut names = self.known_spellings(name).into_iter().chain([name.clone()]);
        let source = names.find_map(|it| ledger.source_left_with(&it, unix_ms));
        let Some(source) = source.filter(|_| !self.is_handed_over(name)) else { return Ok(()) };
        let detail = format!(
            "the source {source} still has rows of whoever had this name before: delete them, or \
             hand them over with `inforce join NAME {ADOPTABLE}`"
        );
        Err(Problem::new(ProblemKind::Conflict, detail).into())
    }

    /// A user who would shed a block is suspended. Nothing else can stand in for one.
    fn keep_sourced_block(
        &mut self,
        tuple: &StoredTuple,
        old: &Name,
        new: &Name,
    ) -> Result<(), Error> {
        let is_hers = tuple.user.strip_prefix("user:") == Some(old.as_str());
        match (tuple.can_deny, is_hers) {
            (false, _) => Ok(()),
            (true, true) if self.is_same_name(old, new) => Ok(()),
            (true, true) => self.push(Change::Suspend { subject: new.clone() }),
            (true, false) => {
                let detail =
                    "a source's rows block by this name, so it cannot change while they do";
                Err(Problem::new(ProblemKind::Conflict, detail).into())
            }
        }
    }

    fn pin(&self) -> Option<&Pin> {
        self.pin.get_or_init(|| self.ledger.has_stores().then(|| self.ledger.pin())).as_ref()
    }

    /// No limit refuses a change that takes access away.
    fn take_away(&mut self, change: Change) {
        self.pay();
        self.changes.push(change);
    }

    /// A short operation can stand for a long write, which must keep to the limits on a request.
    fn push(&mut self, change: Change) -> Result<(), Error> {
        self.counted_changes += 1;
        let op = Op::from(&change);
        if let Some((fact, _)) = op.fact() {
            self.counted_bytes += fact.names().map(str::len).sum::<usize>();
        }
        self.counted_bytes +=
            op.tuple().map_or(0, |it| it.user.len() + it.relation.len() + it.object.len());
        if let Op::WriteTuple { condition: Some((_, context)), .. } = op {
            self.counted_bytes +=
                condition_bytes(context) * (MAX_REQUEST_BYTES / MAX_CONDITION_BYTES);
            self.ledger.pay_for_provider(context.len() / CONTEXT_BYTES_A_CHANGE);
        }
        self.changes.push(change);
        if self.counted_changes > MAX_CHANGES
            || self.counted_bytes > MAX_REQUEST_BYTES
            || !self.pay()
        {
            Err(Error::TooMany)
        } else {
            Ok(())
        }
    }
}

/// The tuples and tombstones that have `name` at either end. A wildcard is not the tuple of a user
/// who is called `*`.
fn tuples(pin: &Pin, name: &Name) -> impl Iterator<Item = StoredTuple> {
    let its_own = pin.tuples_of(name).chain(pin.tombstones_of(name)).filter(|it| !it.is_wildcard());
    its_own.chain(pin.tuples_on(name)).chain(pin.tombstones_on(name))
}

fn adoptable() -> Name {
    Name::new(ADOPTABLE).expect("it is a name")
}

fn deactivated() -> Name {
    Name::new(DEACTIVATED).expect("it is a name")
}

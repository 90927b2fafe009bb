//! Makes what a provider does to a name reach the other spellings of that name.
//!
//! To a provider, `Ana` and `ana` are one person. The ledger is told of each such person, and
//! whatever denies her then reaches every spelling. But each spelling holds its own facts, so each
//! removal, rename and activation is repeated for every one that the ledger knows. So is a deactivation,
//! for the audit trail and exports, which have only facts. It also takes the folded spelling, which tells
//! a later write, in one lookup, to refuse a new one. A spelling that is an administrator's group is
//! never the provider's, so neither side may make such a pair.

use std::cell::LazyCell;
use std::collections::HashSet;

use imbl::ordmap::DiffItem;
use inforce_api::{Change, DEACTIVATED, Name};
use inforce_ledger::{Edition, Hazard, Ledger, Objection, Op, also_covered, fold_subject};

use super::{Directory, MAX_UNLISTED, active_text};
use crate::access::{Access, Staff};
use crate::removals::Entitlement;
use crate::{Error, Id, Kind, LogEntry};

/// Each spelling takes up to 4 changes, besides what it holds.
const MAX_AT_ONCE: usize = MAX_UNLISTED / 4;

impl Directory {
    /// Whether `name` is some spelling of one of the provider's users.
    pub fn has_user_in_any_case(&self, name: &str) -> bool {
        self.named(Kind::User, name).next().is_some()
    }

    /// Whether `subject` is one of the provider's groups, as the provider spells it.
    pub fn has_group(&self, subject: &str) -> bool {
        self.named(Kind::Group, subject).any(|it| **it.1 == *subject)
    }

    /// The old and the new names of the users who differ from those `before`.
    pub fn names_unlike(&self, before: &Self) -> Vec<Name> {
        let subjects =
            self.users_unlike(before).flat_map(|id| [before.subject(id), self.subject(id)]);
        let mut names = Vec::from_iter(subjects.flatten().cloned());
        names.dedup();
        names
    }

    /// The names that users had `before` and have lost, each with her new one unless she is deleted.
    pub fn successions_since<'a>(
        &'a self,
        before: &'a Self,
    ) -> impl Iterator<Item = (&'a str, Option<&'a str>)> {
        self.users_unlike(before).filter_map(|id| {
            let old = before.subject(id)?;
            let new = self.subject(id);
            (new != Some(old)).then(|| (old.as_str(), new.map(Name::as_str)))
        })
    }

    /// The names that groups had `before`, and have lost by a rename or a deletion.
    pub fn names_given_up<'a>(&'a self, before: &'a Self) -> impl Iterator<Item = &'a str> {
        before.all(Kind::Group).diff(self.all(Kind::Group)).filter_map(|item| match item {
            DiffItem::Update { old: (_, old), new: (_, new) } => {
                (old.subject != new.subject).then_some(old.subject.as_str())
            }
            DiffItem::Remove(_, old) => Some(old.subject.as_str()),
            DiffItem::Add(..) => None,
        })
    }

    /// Whether all the spellings of a present or former user's `name` are one person, once `ledger` and
    /// the directory `before` have come to this one. Only earlier releases let a spelling be another
    /// user or a group, or stay deactivated while she is active.
    pub fn is_one_person(&self, name: &Name, before: &Self, ledger: &Ledger) -> bool {
        let access = &Access::new(ledger, Staff::NOBODY, true);
        let mut spellings = access.known_spellings(name);
        spellings.push(name.clone());
        let mut users = self.named(Kind::User, name);
        let user = users.next();
        let is_leaving = |id| {
            let new = self.record(id).filter(|&it| Some(it) != before.record(id));
            new.is_some_and(|it| it.attributes.contains(active_text(false)))
        };
        let stays_active = user.is_some_and(|(id, _)| !is_leaving(id))
            && before.named(Kind::User, name).any(|it| !access.is_deactivated(it.1));
        let is_anothers = |it: &Name| {
            self.is_administrators_group(Kind::User, it, access)
                || (stays_active && access.is_deactivated(it))
        };
        !name.contains('/') && users.next().is_none() && !spellings.iter().any(is_anothers)
    }

    /// The subjects of at most `limit` users from the id `first` on, and the id of the next.
    pub fn page_of_users(&self, first: Option<Id>, limit: usize) -> (Vec<Name>, Option<Id>) {
        let mut users = self.all(Kind::User).range(first.unwrap_or(*Id::ALL.start())..);
        let page = users.by_ref().take(limit).map(|(_, user)| user.subject.clone()).collect();
        (page, users.next().map(|(&id, _)| id))
    }

    /// The subjects besides `name` that are the same user or group.
    pub(super) fn other_spellings(
        &self,
        kind: Kind,
        name: &Name,
        access: &Access<'_>,
    ) -> Vec<Name> {
        let mut others = access.known_spellings(name);
        others.retain(|it| self.may_claim(kind, it, name, access));
        others
    }

    fn may_claim(&self, kind: Kind, other: &Name, name: &Name, access: &Access<'_>) -> bool {
        // Release 0.1 let 2 users differ only by case beyond ASCII.
        if self.named(kind, other).any(|(_, it)| it == other) {
            return false;
        }
        if kind == Kind::Group {
            return access.is_handed_over(other);
        }
        let is_a_provider = access.may_provision(other) && !self.is_stated_user(other);
        let covered = also_covered(other).and_then(|it| Name::new(&*it).ok());
        // No wildcard reaches the subject `user:ana`, so it has only what it holds.
        let is_idle = covered.is_some()
            && !access.has_anything_to_move(other)
            && !access.is_deactivated(other);
        !is_a_provider
            && !is_idle
            && !self.is_administrators_group(kind, other, access)
            && covered.is_none_or(|it| it == *name || self.may_claim(kind, &it, name, access))
    }

    fn is_administrators_group(&self, kind: Kind, name: &Name, access: &Access<'_>) -> bool {
        match kind {
            Kind::User => {
                self.is_plain_group(name)
                    && (access.has_members(name)
                        || (access.holds_anything(name) && !access.is_handed_over(name)))
            }
            Kind::Group => {
                !access.is_handed_over(name) && (access.has_members(name) || access.is_object(name))
            }
        }
    }

    /// Refuses a new name if a removal would have to leave one of its spellings alone.
    pub(super) fn adopt_spellings(
        &mut self,
        kind: Kind,
        name: &Name,
        access: &Access<'_>,
    ) -> Result<(), Error> {
        for other in access.known_spellings(name) {
            if self.is_administrators_group(kind, &other, access) {
                return Err(Error::NotHandedOver(other.to_string()));
            }
            if access.is_deactivated(&other) && access.is_administrator(&other) {
                return Err(Error::Taken(kind.named_by().to_owned()));
            }
            if kind == Kind::User {
                self.forget_plain_group(&other);
            }
        }
        Ok(())
    }

    /// Each spelling of `before`, with its own last, and what that becomes once the name is `now`. The
    /// folded spelling becomes the folded new name, and a typed one stays typed.
    pub(super) fn successions(
        &self,
        kind: Kind,
        [before, now]: [&Name; 2],
        access: &Access<'_>,
    ) -> Result<Vec<[Name; 2]>, Error> {
        let succession = |other: Name| {
            if access.is_same_name(before, now) {
                return Ok([other.clone(), other]);
            }
            let (prefix, id) =
                other.strip_prefix("user:").map_or(("", &*other), |id| ("user:", id));
            let is_folded = id != before.as_str() && id == fold_subject(before);
            let id = if is_folded { fold_subject(now) } else { now.as_str().into() };
            let new = Name::new(format!("{prefix}{id}"));
            Ok([other, new.map_err(|_| Error::Value(kind.named_by().to_owned()))?])
        };
        let others = self.other_spellings(kind, before, access).into_iter().map(succession);
        others.chain([Ok([before.clone(), now.clone()])]).collect()
    }

    /// Moves all that each spelling of the first name holds. If its user `is_inactive`, each new spelling
    /// is deactivated here, since the ledger may not know it yet.
    pub(super) fn rename(
        &self,
        kind: Kind,
        names: [&Name; 2],
        is_inactive: bool,
        access: &mut Access<'_>,
    ) -> Result<(), Error> {
        let mut successions = self.successions(kind, names, access)?;
        successions.retain(|[old, new]| {
            old != new
                && (also_covered(old).is_none()
                    || access.has_anything_to_move(old)
                    || old == names[0])
        });
        if successions.len() > MAX_AT_ONCE {
            return Err(Error::TooMany);
        }
        successions.iter().try_for_each(|[old, new]| access.transfer(old, new))?;
        successions.iter().for_each(|[old, _]| access.vacate(old));
        let others = successions.iter().filter(|[_, new]| is_inactive && new != names[1]);
        others.for_each(|[_, new]| access.deactivate(new));
        Ok(())
    }

    /// Deactivates the other spellings of `user`, and returns those that were not so already.
    pub(super) fn deactivate_spellings(&self, user: &Name, access: &mut Access<'_>) -> Vec<Name> {
        let mut others = self.other_spellings(Kind::User, user, access);
        let folded = access.unknown_folded_spelling(user);
        others.extend(folded.filter(|it| self.may_claim(Kind::User, it, user, access)));
        others.retain(|it| !access.is_deactivated(it));
        access.is_partial |= others.len() > MAX_AT_ONCE;
        others.truncate(MAX_AT_ONCE);
        others.iter().for_each(|it| access.deactivate(it));
        others
    }

    /// An administrator comes back only together with her user. Otherwise any user whose name looked
    /// like hers could revive her.
    pub(super) fn activate_spellings(
        &self,
        user: &Name,
        entry: LogEntry,
        access: &mut Access<'_>,
    ) -> Result<(), Error> {
        for other in self.other_spellings(Kind::User, user, access) {
            if access.is_deactivated(&other)
                && (access.is_deactivated(user) || !access.is_administrator(&other))
            {
                self.may_restore(Entitlement::Login(&fold_subject(user)), entry)?;
                access.activate(&other)?;
            }
        }
        Ok(())
    }

    pub(super) fn offboard_spellings(&self, kind: Kind, name: &Name, access: &mut Access<'_>) {
        let mut others = self.other_spellings(kind, name, access);
        others.retain(|it| access.holds_anything(it) || access.is_object(it));
        access.is_partial |= others.len() > MAX_AT_ONCE;
        for other in others.iter().take(MAX_AT_ONCE) {
            match kind {
                Kind::User => access.offboard(other),
                Kind::Group => access.delete_handed_over(other),
            }
        }
    }

    /// The changes that extend the deactivations of `leavers` to their other spellings, for those
    /// that were made when case still counted.
    pub fn extend_deactivations(
        &self,
        leavers: &[Name],
        ledger: &Ledger,
        staff: Staff<'_>,
    ) -> Vec<Change> {
        let mut access = Access::new(ledger, staff, true);
        let mut seen = HashSet::new();
        for leaver in leavers.iter().filter(|it| !it.contains('/') && !self.is_plain_group(it)) {
            let folded = fold_subject(leaver);
            let users = Vec::from_iter(self.named(Kind::User, &folded).map(|(_, it)| it));
            // A rename that changed only the case has left the old spelling deactivated.
            if users.iter().all(|it| access.is_deactivated(it)) && seen.insert(folded.clone()) {
                for other in self.deactivate_spellings(leaver, &mut access) {
                    // An upgrade deletes nothing, but the name's next holder must not inherit this.
                    if users.is_empty() && access.holds_anything(&other) {
                        access.suspend(&other);
                    }
                }
            }
        }
        access.finish()
    }

    /// The first of an administrator's `changes` that would use a spelling which no removal reaches.
    pub fn objection(&self, changes: &[Op<'_>], ledger: &Ledger) -> Option<Objection> {
        if let [Op::AddPeople { users }] = changes {
            let mut users = users.iter().copied().flat_map(Name::new);
            let are_people =
                users.all(|it| ledger.is_person(&it) || self.is_one_person(&it, self, ledger));
            return (!are_people).then_some(Objection { hazard: Hazard::NotOnePerson, change: 0 });
        }
        if !self.has_provider() {
            return None;
        }
        let at = |hazard, change: Option<usize>| Some(Objection { hazard, change: change? as u32 });
        at(Hazard::DeactivatedSpelling, self.first_for_a_leaver(changes, ledger)).or_else(|| {
            at(Hazard::ProvidersSpelling, self.first_to_make_a_namesake(changes, ledger))
        })
    }

    fn first_for_a_leaver(&self, changes: &[Op<'_>], ledger: &Ledger) -> Option<usize> {
        let by_hand = LazyCell::new(|| {
            HashSet::<_>::from_iter(changes.iter().filter_map(|change| match *change {
                Op::Join { subject, group: DEACTIVATED } => Some((subject, true)),
                Op::Leave { subject, group: DEACTIVATED } => Some((subject, false)),
                _ => None,
            }))
        });
        let escapes = |name: &str, folded: &str| {
            folded != name
                && ledger.is_deactivated(folded)
                && !ledger.is_deactivated(name)
                && !self.has_user(name)
                && !self.is_plain_group(name)
                && ![(name, true), (folded, false)].iter().any(|it| by_hand.contains(it))
        };
        ledger.knows_subject(DEACTIVATED).then_some(())?;
        // A tuple may be a block, or part of a copy, and a person is locked out under every spelling.
        let is_harmless = |change: &Op<'_>, name| {
            matches!(change, Op::WriteTuple { .. })
                && ledger.edition() >= Edition::Third
                && ledger.is_person(name)
        };
        changes.iter().position(|it| {
            recipient(it)
                .is_some_and(|name| escapes(name, &fold_subject(name)) && !is_harmless(it, name))
        })
    }

    /// The first change that makes a group of another spelling of a provider's user or group.
    fn first_to_make_a_namesake(&self, changes: &[Op<'_>], ledger: &Ledger) -> Option<usize> {
        let access = Access::new(ledger, Staff::NOBODY, true);
        let is_namesake = |name: &str| {
            let kind = if name.contains('/') { Kind::Group } else { Kind::User };
            let owners = Vec::from_iter(self.named(kind, name).map(|(_, it)| it.as_str()));
            let is_taken = !owners.is_empty() || self.is_no_group(&fold_subject(name), ledger);
            let is_one_already = |it: Name| {
                self.is_administrators_group(kind, &it, &access)
                    || (kind == Kind::Group && access.is_handed_over(&it))
            };
            is_taken && !owners.contains(&name) && !Name::new(name).is_ok_and(is_one_already)
        };
        let mut seen = HashSet::new();
        changes.iter().position(|change| match *change {
            Op::Join { group, .. } => seen.insert((group, true)) && is_namesake(group),
            Op::WriteTuple { tuple, tombstone: false, .. } => (tuple.object.strip_prefix("group:"))
                .is_some_and(|id| seen.insert((id, false)) && is_namesake(&format!("group/{id}"))),
            _ => false,
        })
    }
}

/// The person or the group that `change` gives something to.
fn recipient<'a>(change: &Op<'a>) -> Option<&'a str> {
    match *change {
        Op::Grant { grant, .. } => Some(grant.subject),
        Op::Join { subject, group } if group != DEACTIVATED => Some(subject),
        Op::WriteTuple { tuple, tombstone: false, .. } => tuple.user.strip_prefix("user:"),
        _ => None,
    }
}

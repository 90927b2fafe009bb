//! The one comparison: whether a change would still take anything away from a state.

use std::collections::HashSet;

use inforce_api::{
    ADOPTABLE, Change, DEACTIVATED, FactKind, MAX_CHANGES, Name, StoreInfo, Timestamp, unix_ms,
};
use inforce_ledger::{Ledger, Pin, Store, StoredTuple, Triple, also_covered};
use inforce_model::ALL_GROUPS;
use inforce_scim::Directory;
use inforce_state::State;

use super::names::{subject_of, subjects_in};

/// The facts of one subject that are listed. It is more than one request can give, so a list that is cut
/// still has one that the request has not given.
const MAX_HELD: usize = MAX_CHANGES + 1;

/// A state at one position, which can be read on any thread. Making it copies next to nothing.
pub(super) struct Facts {
    pub(super) ledger: Ledger,
    pub(super) pin: Pin,
    pub(super) directory: Directory,
    /// What ends by this time neither gives nor denies.
    now_ms: u64,
}

/// Whom `change` locks out in their own name, if it does.
pub(super) fn locked_out_by(change: &Change) -> Option<&Name> {
    match change {
        Change::Suspend { subject } | Change::RevokeAll { subject } => Some(subject),
        Change::Join { subject, group } if group.as_str() == DEACTIVATED => Some(subject),
        _ => None,
    }
}

impl Facts {
    pub(super) fn of(state: &State) -> Self {
        Self {
            ledger: state.ledger.fork("", ""),
            pin: state.ledger.pin(),
            directory: state.directory.clone(),
            now_ms: state.last_stamp_ms(),
        }
    }

    /// Whether this state gives nothing that `bar` would take, and denies all that it would deny.
    pub(super) fn upholds(&self, bar: &Change) -> bool {
        use Change::*;
        let grant_ends_by = |subject: &Name, action: &Name, resource: &Name, end: u64| {
            let held = self.ledger.find_grant(Triple { subject, action, resource });
            held.is_none_or(|it| self.ends_by(end_of(it.expires_at), end))
        };
        match bar {
            Revoke { subject, action, resource } => grant_ends_by(subject, action, resource, 0),
            Grant { subject, action, resource, expires_at } => {
                grant_ends_by(subject, action, resource, end_of(*expires_at))
            }
            RevokeAll { subject } => self.holdings(subject).next().is_none(),
            Suspend { subject } if subject.as_str() == DEACTIVATED => {
                self.is_suspended(subject) || self.ledger.members_of(subject, 1).next().is_none()
            }
            Suspend { subject } => self.is_suspended(subject),
            Join { subject, group } if group.as_str() == DEACTIVATED => {
                self.is_deactivated(subject)
            }
            Join { subject, group } => self.shares_lot_of(subject, group),
            Leave { subject, group } => !is_plain(group) || !self.ledger.is_member(subject, group),
            DefineRole { role, actions } => {
                let allowed = HashSet::<_>::from_iter(actions);
                self.ledger.actions_of(role).all(|it| allowed.contains(&it))
            }
            UnsetParent { resource, parent } => !self.has_parent(resource, parent),
            DeleteTuple { .. } | WriteTuple { .. } => self.upholds_tuple(bar),
            DeleteStore { store } => self.pin.store(store).is_err(),
            WriteModel { store, definition, .. } => (self.pin.store(store).ok())
                .and_then(|it| it.model(None))
                .is_none_or(|it| is_same_json(it.json(), definition)),
            RetireModel { store, model } | RollBackModel { store, model } => {
                self.info(store).is_none_or(|it| !it.models.contains(model))
            }
            BindGroups { store, relation, groups } => self.pin.store(store).ok().is_none_or(|it| {
                let [bound, prefix] = self.binding(it);
                bound == *relation && prefix == groups.clone().filter(is_narrow)
            }),
            Supply { store, relation } => self.is_supplied(store, relation) != Some(false),
            Unsupply { store, relation } => self.is_supplied(store, relation) != Some(true),
            AddPeople { users } => {
                users.iter().all(|it| self.is_person(it) || !self.denies_a_spelling_of(it))
            }
            _ => true,
        }
    }

    /// What this state has for the fact of a [key](super::keys), if another state could be laxer than that.
    pub(super) fn bar_for(&self, key: &Change) -> Option<Change> {
        use Change::*;
        match key.clone() {
            Revoke { subject, action, resource } => {
                let grant = Triple { subject: &subject, action: &action, resource: &resource };
                let Some(held) = self.ledger.find_grant(grant) else { return Some(key.clone()) };
                let expires_at = Some(held.expires_at?);
                Some(Grant { subject, action, resource, expires_at })
            }
            Resume { subject } => self.is_suspended(&subject).then_some(Suspend { subject }),
            Leave { subject, group } if group.as_str() == DEACTIVATED => {
                self.is_deactivated(&subject).then_some(Join { subject, group })
            }
            Leave { subject, group } if self.ledger.is_member(&subject, &group) => {
                let is_blocked = !self.ledger.tombstones_for_leaving(&group)(&subject).is_empty();
                (is_blocked || self.ledger.locks_out(&group)).then_some(Join { subject, group })
            }
            DefineRole { role, .. } => {
                Some(DefineRole { actions: self.ledger.actions_of(&role).collect(), role })
            }
            DeleteTuple { .. } => match self.pin.find_tuple(&tuple_in(key)?) {
                None => Some(key.clone()),
                Some(it) if it.is_bound => None,
                Some(it) => {
                    let is_limited = it.expires_unix_ms.is_some() || it.condition.is_some();
                    it.write(None).filter(|_| it.can_deny || is_limited)
                }
            },
            DeleteStore { store } => {
                let Ok(found) = self.pin.store(&store) else { return Some(key.clone()) };
                Some(WriteModel {
                    definition: found.model(None)?.json().parse().ok()?,
                    store,
                    id: None,
                })
            }
            BindGroups { store, .. } => {
                let [relation, groups] = self.binding(self.pin.store(&store).ok()?);
                Some(BindGroups { store, relation, groups })
            }
            Unsupply { store, relation } if self.is_supplied(&store, &relation)? => {
                Some(Supply { store, relation })
            }
            AddPeople { users } => {
                users.iter().any(|it| self.denies_a_spelling_of(it)).then_some(AddPeople { users })
            }
            key => self.upholds(&key).then_some(key),
        }
    }

    /// Whether leaving `group` could let somebody in.
    pub(super) fn may_keep_out(&self, group: &str) -> bool {
        self.ledger.locks_out(group) || self.ledger.has_bound_stores()
    }

    /// Under that name, or as any user whom she is or may be.
    pub(super) fn locks_out_administrator(&self, name: &str) -> bool {
        self.directory.locks_out(name, |it| self.ledger.locks_out(it))
    }

    /// Whether a lock-out or a block would reach further for `name` being a person's.
    fn denies_a_spelling_of(&self, name: &Name) -> bool {
        self.ledger.other_spellings(name).chain([name.clone()]).any(|it| {
            let is_blocked =
                |group: Name| !self.ledger.tombstones_for_leaving(&group)(&it).is_empty();
            self.ledger.locks_out(&it)
                || self.pin.tuples_of(&it).any(|tuple| tuple.can_deny)
                || self.pin.tombstones_of(&it).next().is_some()
                || self.ledger.groups_of(&it).any(is_blocked)
        })
    }

    fn upholds_tuple(&self, bar: &Change) -> bool {
        let Some(wanted) = tuple_in(bar) else { return true };
        let end = |it: &StoredTuple| it.expires_unix_ms.unwrap_or(u64::MAX);
        // Whether `one` counts whenever `other` does.
        let spans = |one: &StoredTuple, other: &StoredTuple| {
            self.ends_by(end(other), end(one))
                && (one.condition.is_none() || one.condition == other.condition)
        };
        let is_over = |it: &StoredTuple| self.ends_by(end(it), 0);
        let is_written = matches!(bar, Change::WriteTuple { .. });
        let held = self.pin.find_tuple(&wanted);
        let gives_more = held.as_ref().is_some_and(|it| {
            let gives = it.can_grant && !it.is_tombstone && !it.is_bound && !is_over(it);
            gives && !(is_written && !wanted.is_tombstone && spans(&wanted, it))
        });
        let must_deny = is_written && !is_over(&wanted) && self.pin.can_deny(&wanted);
        !gives_more && (!must_deny || held.is_some_and(|it| spans(&it, &wanted)))
    }

    fn ends_by(&self, end: u64, limit: u64) -> bool {
        end <= limit.max(self.now_ms)
    }

    /// The keys of all that `revoke_all` would take from `subject`.
    pub(super) fn holdings(&self, subject: &Name) -> impl Iterator<Item = Change> + use<'_> {
        let untyped = also_covered(subject).and_then(|it| Name::new(it).ok());
        untyped.into_iter().chain([subject.clone()]).flat_map(|it| self.facts_of(&it))
    }

    fn facts_of(&self, subject: &Name) -> Vec<Change> {
        let grants = self.ledger.grants_of(subject).map(|it| Change::Revoke {
            subject: subject.clone(),
            action: it.action,
            resource: it.resource,
        });
        let groups = self.ledger.groups_of(subject).filter(|it| is_plain(it));
        let groups = groups.map(|group| Change::Leave { subject: subject.clone(), group });
        let tuples = self.pin.tuples_of(subject).filter(|it| !it.is_wildcard() && !it.is_bound);
        grants.chain(groups).chain(tuples.filter_map(|it| it.delete())).take(MAX_HELD).collect()
    }

    /// In its own name, since any other lock-out ends in another way.
    fn is_suspended(&self, subject: &Name) -> bool {
        let is_suspended = |it: &str| self.ledger.is_suspended(it);
        let untyped = subject_of(subject);
        self.in_any_spelling(&untyped, is_suspended)
            && (untyped == **subject || is_suspended(subject) || self.facts_of(subject).is_empty())
    }

    fn is_deactivated(&self, subject: &str) -> bool {
        self.in_any_spelling(subject, |it| self.ledger.is_member(it, DEACTIVATED))
    }

    /// A user whose creation root has repeated becomes a person with the release.
    fn is_person(&self, name: &str) -> bool {
        self.ledger.is_person(name) || self.directory.has_subject(name)
    }

    fn in_any_spelling(&self, name: &str, holds: impl Fn(&str) -> bool) -> bool {
        holds(name)
            || (self.is_person(name) && self.ledger.other_spellings(name).any(|it| holds(&it)))
    }

    /// Whether `subject` is in `group`, or has what stands in for that after an offboarding.
    fn shares_lot_of(&self, subject: &Name, group: &Name) -> bool {
        let has_tombstone =
            || self.pin.tombstones_of(subject).any(|it| subject_of(&it.object) == **group);
        self.ledger.is_member(subject, group)
            || self.is_suspended(subject)
            || (!self.ledger.locks_out(group) && has_tombstone())
    }

    fn has_parent(&self, resource: &str, parent: &str) -> bool {
        self.pin.facts(FactKind::Parent, resource).any(|it| it.to == parent)
    }

    fn info(&self, store: &str) -> Option<StoreInfo> {
        Some(self.pin.info(self.pin.store(store).ok()?))
    }

    fn is_supplied(&self, store: &str, relation: &str) -> Option<bool> {
        Some(self.info(store)?.supplied.iter().any(|it| it == relation))
    }

    /// The relation that follows the directory, and the prefix of its groups if that is narrow.
    fn binding(&self, store: &Store) -> [Option<Name>; 2] {
        let Some(bound) = self.pin.info(store).groups.filter(|it| !it.is_ending) else {
            return [None, None];
        };
        let prefix = bound.prefix.and_then(|it| it.parse().ok()).filter(is_narrow);
        [bound.relation.parse().ok(), prefix]
    }
}

/// The holder of what `bar` removes, if it removes one fact that `revoke_all` would take too.
pub(super) fn holder_of_removal(bar: &Change) -> Option<String> {
    match bar {
        Change::Revoke { subject, .. } | Change::Leave { subject, .. } => Some(subject.to_string()),
        Change::DeleteTuple { .. } if !tuple_in(bar)?.is_wildcard() => {
            subjects_in(bar).into_iter().next()
        }
        _ => None,
    }
}

/// Whether a membership of `group` can give anything.
fn is_plain(group: &str) -> bool {
    group != DEACTIVATED && group != ADOPTABLE
}

fn is_narrow(prefix: &Name) -> bool {
    prefix.as_str() != ALL_GROUPS
}

fn end_of(expires_at: Option<Timestamp>) -> u64 {
    expires_at.map_or(u64::MAX, unix_ms)
}

fn is_same_json(one: &str, other: &str) -> bool {
    let read = |text: &str| serde_json::from_str::<serde_json::Value>(text).ok();
    one == other || read(one).is_some_and(|it| Some(it) == read(other))
}

/// The tuple that `change` writes or deletes, without what only its store can tell.
fn tuple_in(change: &Change) -> Option<StoredTuple> {
    let (Change::WriteTuple { store, user, relation, object, .. }
    | Change::DeleteTuple { store, user, relation, object, .. }) = change
    else {
        return None;
    };
    let mut tuple = StoredTuple {
        store: store.to_string(),
        user: user.to_string(),
        relation: relation.to_string(),
        object: object.to_string(),
        expires_unix_ms: None,
        condition: None,
        can_deny: false,
        can_grant: false,
        is_bound: false,
        is_tombstone: false,
    };
    if let Change::WriteTuple { expires_at, condition, tombstone, .. } = change {
        tuple.expires_unix_ms = expires_at.map(unix_ms);
        tuple.condition.clone_from(condition);
        tuple.is_tombstone = *tombstone;
    }
    Some(tuple)
}

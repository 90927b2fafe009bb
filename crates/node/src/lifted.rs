//! H2: a hold does not end while a lock-out that it acknowledged stands undone.
//!
//! During a hold root repeats changes that the restore has left out. Those are older than any
//! lock-out that the hold has taken, but apply after it. So the lock-out must be the last word on its
//! subject when the hold ends.

mod doubts;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use inforce_api::{
    Administration, AuditEntry, AuditOutcome, AuditPage, AuditQuery, Change, DEACTIVATED, Name,
    PageSize, Problem, ProblemKind, RequestId,
};
use inforce_ledger::{Op, also_covered, fold_subject};
use inforce_protocol::Position;
use inforce_rights::ROOT_ACTOR;
use inforce_scim::{Id, Naming, Operation};
use inforce_state::State;

pub(crate) use self::doubts::{Doubts, Owed};

/// The lock-outs that one refusal spells out.
const MAX_NAMED: usize = 100;

/// Starts the id of a request that repeats one which the restore has left out.
const REPEAT: &str = "left-out-";

/// The ways to lock a subject out. Other changes undo each.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Lock {
    Suspension,
    Deactivation,
    Offboarding,
}

/// What the newest change that bears on a lock does to it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LastWord {
    /// It locks, or is the identity provider's own, or has been reported.
    Settled,
    Lifts,
}

/// Reads the entries of a hold, the newest first.
#[derive(Default)]
pub(crate) struct Review {
    /// Where the history that was in service ends, or zero if that is not known.
    source: Position,
    /// The last name that root's repeats have given to each of the provider's users and groups.
    last_names: BTreeMap<Id, Name>,
    /// Who has given up each name, in any case, in the entries read so far.
    former_holders: HashMap<String, BTreeSet<Id>>,
    /// The locks that their last names must be under.
    carried: Vec<(Lock, Name)>,
    /// Whom root has let back in, folded: that ends the deactivation of every spelling.
    reactivated: HashSet<String>,
    last_words: HashMap<(Lock, String), LastWord>,
    lifted: Vec<Change>,
    doubts: Doubts,
}

/// What stands in the way of a release.
pub(crate) struct Findings {
    /// The lock-outs of the hold that a later request has undone.
    pub(crate) lifted: Vec<Change>,
    pub(crate) doubts: Doubts,
}

/// A new id for a request that repeats one which a restore has left out.
pub fn id_of_repeat() -> RequestId {
    format!("{REPEAT}{}", RequestId::random()).parse().expect("it is short enough for an id")
}

/// Whether `entry` stands for a request of the identity provider.
pub fn is_providers(entry: &AuditEntry) -> bool {
    entry.reason.as_ref().is_some_and(|it| Operation::is_reason(it))
}

/// Whether `entry` repeats a request that a restore has left out.
pub fn is_repeat(entry: &AuditEntry) -> bool {
    entry.actor.as_str() == ROOT_ACTOR && entry.id.as_ref().is_some_and(|it| it.starts_with(REPEAT))
}

/// The `changes`, as `inforce apply` reads them.
fn lines_of(changes: &[Change]) -> String {
    let lines = changes.iter().map(|it| serde_json::to_string(it).expect("a change suits JSON"));
    Vec::from_iter(lines).join("\n")
}

/// Whether `change` only tells a held cluster's directory whose request it is in.
pub fn is_naming(change: &Change) -> bool {
    Naming::of(&Op::from(change)).is_some()
}

/// Refuses a release, unless nothing is `lifted`.
pub(crate) fn admit_release(lifted: &[Change]) -> Result<(), Problem> {
    if lifted.is_empty() {
        return Ok(());
    }
    let named = &lifted[..lifted.len().min(MAX_NAMED)];
    let why = format!(
        "later changes have undone {} of the lock-outs that this cluster took while it was held. \
         Give these to `inforce apply -`, and release again. If somebody is meant to be back, let \
         them in after the release:\n{}",
        lifted.len(),
        lines_of(named)
    );
    Err(Problem::new(ProblemKind::Conflict, why))
}

impl Review {
    pub(crate) fn of(state: &State) -> Self {
        let source = state.unsettled_source().unwrap_or_default();
        Self { source: source.position, ..Self::default() }
    }

    /// Reads the whole hold, which goes on through a restore of the held cluster.
    pub(crate) fn lifted_lockouts<E>(
        mut self,
        mut search: impl FnMut(&AuditQuery) -> Result<AuditPage, E>,
    ) -> Result<Findings, E> {
        let mut query = AuditQuery { limit: PageSize::MAX, ..AuditQuery::default() };
        loop {
            let page = match search(&query) {
                Ok(page) => page,
                // The page may reach past the restore, where the trail may lack segments.
                Err(error) => {
                    query.limit = PageSize::try_from(query.limit.get() / 2).map_err(|_| error)?;
                    continue;
                }
            };
            for entry in &page.entries {
                self.doubts.read(entry);
                if entry.outcome != AuditOutcome::Applied {
                    continue;
                }
                let is_first =
                    self.source == Position::ZERO || entry.position <= self.source.next();
                match entry.administration {
                    Some(Administration::Restore {}) if is_first => return Ok(self.findings()),
                    Some(Administration::Release {}) => return Ok(self.findings()),
                    _ => self.read(entry),
                }
            }
            query.after = page.next;
            if page.next.is_none() {
                return Ok(self.findings());
            }
        }
    }

    fn read(&mut self, entry: &AuditEntry) {
        // A file's next request may end a lock-out that is itself a repeat.
        if !is_repeat(entry) {
            self.demand_lockouts_of(entry);
        }
        self.note_naming(&entry.changes);
        let lifting = if is_providers(entry) { LastWord::Settled } else { LastWord::Lifts };
        for change in entry.changes.iter().rev() {
            if let Some(lock) = locked(change) {
                self.last_word(lock);
            } else if let Some(lock) = lifted(change) {
                if lock.0 == Lock::Deactivation && lifting == LastWord::Lifts {
                    self.reactivated.insert(fold_subject(&lock.1).into_owned());
                }
                self.last_words.entry(lock).or_insert(lifting);
            }
        }
    }

    /// What the entries read so far do to a `lock` that was taken before them.
    fn last_word(&mut self, lock: (Lock, String)) -> &mut LastWord {
        let is_lifted =
            lock.0 == Lock::Deactivation && self.reactivated.contains(&*fold_subject(&lock.1));
        let unless_said = if is_lifted { LastWord::Lifts } else { LastWord::Settled };
        self.last_words.entry(lock).or_insert(unless_said)
    }

    /// A rename gives up each spelling of the old name with a `revoke_all`.
    fn note_naming(&mut self, changes: &[Change]) {
        let Some(naming) = changes.iter().rev().find_map(|it| Naming::of(&Op::from(it))) else {
            return;
        };
        let name = Name::new(naming.name).expect("a change has it");
        self.last_names.entry(naming.id).or_insert(name);
        for (_, old) in changes.iter().filter_map(locked).filter(|it| it.0 == Lock::Offboarding) {
            let holders = self.former_holders.entry(fold_subject(&old).into_owned());
            holders.or_default().insert(naming.id);
        }
    }

    /// Reports each, unless the later entries leave it standing, also under its subject's last name.
    /// The provider says whom it means. An administrator may mean anybody who has had the name.
    fn demand_lockouts_of(&mut self, entry: &AuditEntry) {
        let target = entry.reason.as_ref().and_then(|it| Operation::id_in_reason(it));
        let locks = entry.changes.iter().rev().filter_map(|it| Some((locked(it)?, it)));
        for ((lock, subject), change) in locks {
            let former = self.former_holders.get(&*fold_subject(&subject));
            let has_left_name = target.zip(former).is_some_and(|(id, all)| all.contains(&id));
            let meant = match target {
                // Its other suspensions are of the deactivated as a group, and of administrators.
                Some(_) if lock == Lock::Suspension && !has_left_name => Vec::new(),
                Some(id) => vec![id],
                None => former.into_iter().flatten().copied().collect(),
            };
            let last_names = meant.iter().filter_map(|id| self.last_names.get(id));
            self.carried.extend(last_names.map(|name| (lock, name.clone())));
            // A name that she has left is its next holder's.
            if !has_left_name && let last_word @ LastWord::Lifts = self.last_word((lock, subject)) {
                *last_word = LastWord::Settled;
                self.lifted.push(change.clone());
            }
        }
    }

    fn findings(mut self) -> Findings {
        Findings { doubts: std::mem::take(&mut self.doubts), lifted: self.finish() }
    }

    fn finish(mut self) -> Vec<Change> {
        for (lock, new) in self.carried {
            let last_word = self.last_words.insert((lock, subject_of(&new)), LastWord::Settled);
            // A name that was given nothing needs no offboarding.
            if last_word.map_or(lock != Lock::Offboarding, |it| it == LastWord::Lifts) {
                self.lifted.push(lock.on(new));
            }
        }
        self.lifted
    }
}

impl Lock {
    fn on(self, subject: Name) -> Change {
        match self {
            Self::Suspension => Change::Suspend { subject },
            Self::Offboarding => Change::RevokeAll { subject },
            Self::Deactivation => {
                Change::Join { subject, group: Name::new(DEACTIVATED).expect("it is a name") }
            }
        }
    }
}

fn locked(change: &Change) -> Option<(Lock, String)> {
    match change {
        Change::Suspend { subject } => Some((Lock::Suspension, subject_of(subject))),
        Change::RevokeAll { subject } => Some((Lock::Offboarding, subject_of(subject))),
        Change::Join { subject, group } if group.as_str() == DEACTIVATED => {
            Some((Lock::Deactivation, subject_of(subject)))
        }
        _ => None,
    }
}

fn lifted(change: &Change) -> Option<(Lock, String)> {
    match change {
        Change::Resume { subject } => Some((Lock::Suspension, subject_of(subject))),
        Change::Leave { subject, group } if group.as_str() == DEACTIVATED => {
            Some((Lock::Deactivation, subject_of(subject)))
        }
        Change::Grant { subject, .. } | Change::Join { subject, .. } => {
            Some((Lock::Offboarding, subject_of(subject)))
        }
        Change::WriteTuple { user, tombstone: false, .. } => {
            Some((Lock::Offboarding, subject_of_user(user)))
        }
        _ => None,
    }
}

/// The people and groups that `change` names, each in its untyped spelling.
pub(crate) fn subjects_in(change: &Change) -> Vec<String> {
    match change {
        Change::Grant { subject, .. }
        | Change::Revoke { subject, .. }
        | Change::RevokeAll { subject }
        | Change::Suspend { subject }
        | Change::Resume { subject } => vec![subject_of(subject)],
        Change::Join { subject, group } | Change::Leave { subject, group } => {
            vec![subject_of(subject), subject_of(group)]
        }
        Change::WriteTuple { user, .. } | Change::DeleteTuple { user, .. } => {
            vec![subject_of_user(user)]
        }
        _ => Vec::new(),
    }
}

/// `team/night` for a tuple's user `team:night#member`.
fn subject_of_user(user: &Name) -> String {
    let object = user.split_once('#').map_or(user.as_str(), |(object, _)| object);
    also_covered(object).unwrap_or(object.into()).into_owned()
}

/// One spelling for `user:ana` and `ana`.
fn subject_of(name: &Name) -> String {
    also_covered(name).unwrap_or(name.as_str().into()).into_owned()
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// The subjects of the lock-outs that `requests` leave undone. Each has its reason and changes.
    /// The restore has left out those whose reasons start with "part".
    fn undone(requests: &[(&str, Value)]) -> Vec<String> {
        let mut review = Review::default();
        for (reason, changes) in requests.iter().rev() {
            let id = reason.starts_with("part").then(id_of_repeat);
            let entry = json!({"position": 7, "time": "2030-01-01T00:00:00Z", "actor": "root", "id": id,
                "reason": reason, "outcome": "applied", "changes": changes, "change_count": 0, "hash": ""});
            review.read(&serde_json::from_value(entry).unwrap());
        }
        review.finish().iter().map(|it| locked(it).unwrap().1).collect()
    }

    fn on(op: &str, subject: &str) -> Value {
        json!({"op": op, "subject": subject})
    }

    fn naming(id: u8, name: &str) -> Value {
        json!({"op": "leave", "subject": name, "group": format!("scim/left-out/user-0-{id}")})
    }

    fn deactivation(op: &str, subject: &str) -> Value {
        json!({"op": op, "subject": subject, "group": DEACTIVATED})
    }

    fn renaming(id: u8, old: &str, new: &str) -> (&'static str, Value) {
        let join = json!({"op": "join", "subject": new, "group": "staff"});
        ("part", json!([join, on("revoke_all", old), deactivation("join", old), naming(id, new)]))
    }

    #[test]
    fn a_lockout_is_carried_from_any_spelling_of_any_name_that_its_subject_has_had() {
        for op in ["suspend", "revoke_all"] {
            for name in ["ana", "middle", "MIDDLE", "user:middle"] {
                let own = ("own", json!([on(op, name)]));
                let requests = [own, renaming(1, "ana", "middle"), renaming(1, "middle", "berg")];
                assert_eq!(undone(&requests), ["berg"], "{op} {name}");
            }
        }
    }

    #[test]
    fn a_name_that_is_used_again_means_each_holder_unless_the_provider_says_which() {
        let reuse = ("part", json!([deactivation("leave", "ana"), naming(2, "ana")]));
        let file = [renaming(1, "ana", "berg"), reuse, renaming(2, "ana", "cole")];
        let after = |reason, lockout, parts| {
            undone(
                &[&[(reason, json!([on("suspend", DEACTIVATED), lockout]))], &file[..parts]]
                    .concat(),
            )
        };
        assert_eq!(after("own", on("suspend", "ana"), 3), ["berg", "cole"]);
        for parts in [2, 3] {
            assert_eq!(
                after("SCIM: update user-0-1", deactivation("join", "ana"), parts),
                ["berg"]
            );
        }
        let unrepeated = after("SCIM: update user-0-2", deactivation("join", "cole"), 2);
        assert_eq!(unrepeated, ["ana"], "her last rename was the mistake");
    }

    #[test]
    fn a_deactivation_is_undone_under_any_spelling() {
        let own = || ("own", json!([deactivation("join", "ana")]));
        let back = || ("part", json!([deactivation("leave", "Ana")]));
        assert_eq!(undone(&[own(), back()]), ["ana"]);
        assert_eq!(undone(&[own(), back(), own()]), [""; 0]);
    }

    /// Each search may have to read a segment. The trail has the positions up to 5,000 that follow `lost`.
    #[test]
    fn a_long_hold_takes_few_searches_and_needs_nothing_from_before_its_restore() {
        let entry = |position: u64| -> AuditEntry {
            let restore = (position == 1_001).then_some(Administration::Restore {});
            let entry = json!({"position": position, "time": "2030-01-01T00:00:00Z", "actor": "root",
                "administration": restore, "outcome": "applied", "changes": [], "change_count": 0, "hash": ""});
            serde_json::from_value(entry).unwrap()
        };
        for (lost, is_readable) in [(0, true), (1_000, true), (1_001, false)] {
            let mut searches = 0;
            let review = Review { source: Position(1_000), ..Review::default() };
            let lifted = review.lifted_lockouts(|query| {
                searches += 1;
                let end = query.after.map_or(5_001, |it| it.0);
                let first = end.saturating_sub(query.limit.get() as u64).max(1);
                let page = || AuditPage {
                    entries: (first..end).rev().map(entry).collect(),
                    subjects: Vec::new(),
                    resources: Vec::new(),
                    next: Some(Position(first)),
                };
                (first > lost).then(page).ok_or(())
            });
            assert_eq!(lifted.is_ok(), is_readable);
            assert!(searches <= 30, "{searches} searches");
        }
    }

    #[test]
    fn a_tuple_undoes_an_offboarding_under_either_spelling() {
        let write = |user| json!({"op": "write_tuple", "store": "s", "user": user, "relation": "r", "object": "a:1"});
        let offboard = ["ana", "user:bo", "team/x", "cy"].map(|it| on("revoke_all", it));
        let file = ["user:ana", "user:bo", "team:x#member", "user:di"].map(write);
        let requests = [("left", json!(offboard)), ("file", json!(file))];
        assert_eq!(undone(&requests), ["team/x", "bo", "ana"]);
    }

    #[test]
    fn a_lockout_counts_beside_other_changes_unless_its_own_request_ends_it() {
        let grant =
            |subject| json!({"op": "grant", "subject": subject, "action": "a", "resource": "r"});
        let own = json!([on("revoke_all", "bo"), on("revoke_all", "cy"), grant("cy")]);
        assert_eq!(undone(&[("own", own.clone()), ("part 1", json!([grant("bo")]))]), ["bo"]);
        let alike = [("own", own.clone()), ("part 1", own), ("part 2", json!([grant("bo")]))];
        assert_eq!(undone(&alike), ["cy", "bo"]);
    }

    #[test]
    fn a_lockout_must_follow_a_rename_that_is_repeated_after_it() {
        let join = json!({"op": "join", "subject": "ana.berg", "group": "staff"});
        let rename =
            || ("part 1", json!([join, on("revoke_all", "ana.ruiz"), naming(1, "ana.berg")]));
        for op in ["suspend", "revoke_all"] {
            let of = |subject| ("own", json!([on(op, subject)]));
            assert_eq!(undone(&[of("ana.ruiz"), rename()]), ["ana.berg"]);
            assert_eq!(undone(&[of("ana.ruiz"), rename(), of("ana.berg")]), [""; 0]);
            assert_eq!(undone(&[rename(), of("ana.ruiz")]), [""; 0], "its next holder's");
        }
    }

    #[test]
    fn a_file_may_end_its_own_lockouts_and_the_provider_its_own() {
        let join = json!({"op": "join", "subject": "bo", "group": DEACTIVATED});
        let leave = json!({"op": "leave", "subject": "bo", "group": DEACTIVATED});
        let requests = [
            ("part 1", json!([on("suspend", "ana"), on("resume", "cy")])),
            ("part 2", json!([on("resume", "ana")])),
            ("part 3", json!([on("suspend", "di")])),
            ("part 4", json!([on("resume", "di")])),
            ("SCIM: update 1", json!([join])),
            ("SCIM: update 1", json!([leave])),
        ];
        assert_eq!(undone(&requests), [""; 0]);
    }
}

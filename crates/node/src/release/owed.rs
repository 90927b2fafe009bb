//! What a restore knows beyond its state, and the entries of the audit trail that tell a release of it.

use std::collections::{BTreeMap, HashMap, HashSet};

use inforce_api::{
    Administration, AuditEntry, AuditOutcome, Change, Name, Reason, RequestId, RightsChange,
};
use inforce_audit::EventKind;
use inforce_ledger::{Op, Request};
use inforce_rights::{Act, Actor, ROOT_ACTOR};
use inforce_scim::{Directory, Id, Naming};
use inforce_state::State;

use super::bars::Facts;
use super::doubts::shortened;
use super::line_of;
use super::names::under_all_names;
use super::standing::Standing;

/// The id of each entry in which a restore notes something for the release.
const NOTE: &str = "noted-by-restore";

/// The reason of such an entry whose suspensions stand for administrators, who may be locked out in any way.
pub(super) const ADMINISTRATORS: &str = "the old cluster had locked these administrators out";

/// The changes in one such entry.
const CHANGES_A_NOTE: usize = 10_000;

/// What a held cluster must make good before its release.
#[derive(Clone, Default)]
pub struct Owed {
    pub(super) bars: HashSet<Change>,
    /// Which of the provider's users and groups have the names in those, as [`Naming`]s.
    pub(super) namings: HashSet<Change>,
    pub(super) acts: Acts,
    /// The administrators of each later state.
    pub(super) standings: Vec<Standing>,
    /// The doubts that only root can settle.
    pub(super) stated: Vec<String>,
}

/// The acts that have taken something from an administrator or a server.
#[derive(Clone, Default)]
pub(super) struct Acts {
    others: Vec<Administration>,
    /// The last rights that each administrator was given.
    appointments: BTreeMap<Name, Administration>,
}

/// The provider's users and groups that bars mean by each name.
#[derive(Default)]
pub(super) struct Meant(HashMap<String, Vec<Id>>);

pub(super) fn is_note(entry: &AuditEntry) -> bool {
    entry.outcome != AuditOutcome::Applied
        && entry.actor.as_str() == ROOT_ACTOR
        && entry.id.as_deref() == Some(NOTE)
}

impl Owed {
    /// Adds what another state knows.
    pub(crate) fn add(&mut self, other: Self) {
        self.bars.extend(other.bars);
        self.namings.extend(other.namings);
        other.acts.iter().for_each(|it| self.acts.follow(it));
        self.standings.extend(other.standings);
        self.stated.extend(other.stated);
    }

    /// Owes the end of each appointment and token of the `restored` state that a later one lacks.
    pub(crate) fn compare_administrators(&mut self, restored: &State) {
        for act in self.standings.iter().flat_map(|it| it.ended_of(&restored.administrators)) {
            if !self.acts.others.contains(&act) {
                self.acts.follow(&act);
            }
        }
    }

    /// Only the bars that do not stand in `state`. It suits an undo, after which nothing is repeated.
    pub(crate) fn lacking_in(&self, state: &State) -> Self {
        let facts = Facts::of(state);
        let mut meant = Meant::default();
        self.namings.iter().for_each(|it| _ = meant.note(it));
        let is_lacking = |bar: &&Change| {
            !meant.under_all_names(bar, &facts.directory).iter().all(|it| facts.upholds(it))
        };
        let bars = HashSet::from_iter(self.bars.iter().filter(is_lacking).cloned());
        let namings = if bars.is_empty() { HashSet::new() } else { self.namings.clone() };
        Self { bars, namings, stated: self.stated.clone(), ..Self::default() }
    }

    /// The entries that tell a release of all this, and of some more `doubts`. A release reads the newest
    /// first, so it has the namings before their bars.
    pub(crate) fn into_notes(self, doubts: &[String]) -> Vec<EventKind> {
        const LEFT_OUT: &str = "the restore has left this out";
        let write = |reason: &str, changes: &[Change]| {
            let request = Request {
                id: NOTE,
                actor: ROOT_ACTOR,
                reason: Some(reason),
                preconditions: Vec::new(),
                changes: changes.iter().map(Op::from).collect(),
            };
            EventKind::Write(request.encode().into(), Default::default())
        };
        let act = |action| {
            let act = Act::new(Actor::root(), action, Reason::new(LEFT_OUT).ok());
            EventKind::Act(Box::new(Act { id: RequestId::new(NOTE).ok(), ..act }))
        };
        let doubts = doubts.iter().chain(&self.stated);
        let mut notes = Vec::from_iter(doubts.map(|it| write(&shortened(it), &[])));
        for changes in [self.bars, self.namings] {
            let mut changes = Vec::from_iter(changes);
            changes.sort_by_cached_key(line_of);
            notes.extend(changes.chunks(CHANGES_A_NOTE).map(|it| write(LEFT_OUT, it)));
        }
        for Standing { locked_out, .. } in &self.standings {
            let suspend = |it: &Name| Change::Suspend { subject: it.clone() };
            let changes = Vec::from_iter(locked_out.iter().map(suspend));
            notes.extend(changes.chunks(CHANGES_A_NOTE).map(|it| write(ADMINISTRATORS, it)));
        }
        notes.extend(self.acts.iter().cloned().map(act));
        notes
    }
}

impl Acts {
    pub(super) fn follow(&mut self, act: &Administration) {
        use RightsChange::{Amend, Appoint};
        match act {
            Administration::Rights(Appoint { name, .. } | Amend { name, .. }) => {
                self.appointments.insert(name.clone(), act.clone());
            }
            Administration::BreakGlass { .. } => {}
            _ => self.others.extend(act.is_protective().then(|| act.clone())),
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Administration> {
        self.others.iter().chain(self.appointments.values())
    }
}

impl Meant {
    /// Takes `change` in if it is a [`Naming`], and says whether it is.
    pub(super) fn note(&mut self, change: &Change) -> bool {
        let op = Op::from(change);
        let naming = Naming::of(&op);
        naming.inspect(|it| self.0.entry(it.name.to_owned()).or_default().push(it.id)).is_some()
    }

    /// `bar` as it is, and under the names that its subjects have in `directory`.
    pub(super) fn under_all_names(&self, bar: &Change, directory: &Directory) -> Vec<Change> {
        under_all_names(bar, |name| {
            let ids = self.0.get(name).into_iter().flatten();
            ids.filter_map(|&id| directory.subject(id)).cloned().collect()
        })
    }
}

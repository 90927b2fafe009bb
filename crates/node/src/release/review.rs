//! Reads the audit trail of a hold, and holds each bar in it to the state that is about to be released.
//!
//! During a hold root repeats changes that the restore has left out. Those are older than the hold's own
//! changes, but apply after them. So a repeat may undo one, if only by renaming its subject.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use inforce_api::{
    Administration, AuditEntry, AuditOutcome, AuditPage, AuditQuery, Change, DEACTIVATED, Name,
    PageSize, Reason,
};
use inforce_ledger::{Op, fold_subject};
use inforce_protocol::Position;
use inforce_scim::{Id, Naming, Operation};
use inforce_state::State;

use super::bars::{Facts, locked_out_by};
use super::doubts::{Authority, Findings};
use super::lost::Removals;
use super::names::{renamed, subject_of, subjects_in, under_all_names};
use super::owed::{ADMINISTRATORS, Acts, Meant, is_note};
use super::{is_providers, is_repeat, line_of};

/// Reads the entries of a hold, the newest first.
pub(crate) struct Review {
    /// Where the history that was in service ends, or zero if that is not known.
    source: Position,
    facts: Facts,
    authority: Authority,
    /// The last name that root's repeats have given to each of the provider's users and groups.
    last_names: BTreeMap<Id, Name>,
    /// Who has given up each name, in any case, in the entries read so far.
    former_holders: HashMap<String, BTreeSet<Id>>,
    /// The keys on which the hold has had a later word of its own.
    said: HashSet<Change>,
    /// Those on which that was the provider's, which alone may end a lock-out.
    provided: HashSet<Change>,
    /// Its later offboardings.
    offboarded: HashSet<Change>,
    meant: Meant,
    owed_acts: Acts,
    done_acts: Vec<Administration>,
    removals: Removals,
    findings: Findings,
}

impl Review {
    pub(crate) fn of(state: &State) -> Self {
        Self {
            source: state.unsettled_source().unwrap_or_default().position,
            facts: Facts::of(state),
            authority: Authority::of(state),
            last_names: BTreeMap::new(),
            former_holders: HashMap::new(),
            said: HashSet::new(),
            provided: HashSet::new(),
            offboarded: HashSet::new(),
            meant: Meant::default(),
            owed_acts: Acts::default(),
            done_acts: Vec::new(),
            removals: Removals::default(),
            findings: Findings::default(),
        }
    }

    /// Reads the whole hold, which goes on through a restore of the held cluster. A release within it was
    /// a rehearsal's, and has accepted nothing.
    pub(crate) fn findings<E>(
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
                let is_first =
                    self.source == Position::ZERO || entry.position <= self.source.next();
                match entry.administration {
                    _ if is_note(entry) => self.read_note(entry),
                    _ if entry.outcome != AuditOutcome::Applied => {}
                    Some(Administration::Restore {}) if is_first => return Ok(self.finish()),
                    _ => self.read(entry),
                }
            }
            query.after = page.next;
            if page.next.is_none() {
                return Ok(self.finish());
            }
        }
    }

    fn finish(mut self) -> Findings {
        let unrepeated = self.owed_acts.iter().filter(|it| !self.done_acts.contains(it));
        self.findings.acts.extend(unrepeated.filter_map(|it| self.authority.still_to_take(it)));
        self.findings.stated.reverse();
        self.findings.stated.extend(self.removals.doubts(&self.facts.directory));
        self.findings
    }

    fn read_note(&mut self, note: &AuditEntry) {
        if note.reason.as_deref() == Some(ADMINISTRATORS) {
            let names = note.changes.iter().filter_map(locked_out_by);
            let back = names.filter(|it| {
                self.authority.administrators.contains(it)
                    && !self.facts.locks_out_administrator(it)
            });
            self.findings.administrators.extend(back.cloned());
            return;
        }
        match &note.administration {
            Some(act) => self.owed_acts.follow(act),
            None if note.changes.is_empty() => {
                self.findings.stated.extend(note.reason.as_ref().map(Reason::to_string));
            }
            None => {}
        }
        for bar in &note.changes {
            if !self.meant.note(bar) {
                let all = self.meant.under_all_names(bar, &self.facts.directory);
                all.iter()
                    .filter(|it| !self.facts.upholds(it))
                    .for_each(|it| self.findings.lack(it));
            }
        }
    }

    fn read(&mut self, entry: &AuditEntry) {
        self.done_acts.extend(entry.administration.clone());
        self.removals.read(entry);
        // A file's next request may end a lock-out that is itself a repeat.
        if !is_repeat(entry) {
            self.demand_all_of(entry);
        }
        self.note_naming(&entry.changes);
    }

    /// A rename gives up each spelling of the old name with a `revoke_all`.
    fn note_naming(&mut self, changes: &[Change]) {
        let Some(naming) = changes.iter().rev().find_map(|it| Naming::of(&Op::from(it))) else {
            return;
        };
        let name = Name::new(naming.name).expect("a change has it");
        self.last_names.entry(naming.id).or_insert(name);
        for change in changes {
            if let Change::RevokeAll { subject } = change {
                let holders = self.former_holders.entry(fold_subject(subject).into_owned());
                holders.or_default().insert(naming.id);
            }
        }
    }

    /// Reports each change of the hold's own that does not stand, unless it was meant not to.
    fn demand_all_of(&mut self, entry: &AuditEntry) {
        let target = entry.reason.as_ref().and_then(|it| Operation::id_in_reason(it));
        let mut within = HashSet::<Change>::new();
        let mut ended: Vec<&Change> = Vec::new();
        for change in entry.changes.iter().rev() {
            let is_bar = match change {
                Change::Join { group, .. } if group.as_str() != DEACTIVATED => {
                    // A later offboarding has left what stands in for it.
                    let later = offboarding_ended_by(change);
                    self.facts.may_keep_out(group)
                        && later.is_none_or(|it| !self.offboarded.contains(&it))
                }
                _ => true,
            };
            let is_last = self.word_on(change).is_some_and(|it| !within.contains(&it));
            if is_bar && is_last {
                self.demand(change, target);
            }
            if let Change::RevokeAll { .. } = change {
                ended.extend((!is_last && !is_providers(entry)).then_some(change));
                self.offboarded.extend(self.word_on(change));
            }
            within.extend(self.word_on(change).into_iter().chain(offboarding_ended_by(change)));
        }
        ended.into_iter().for_each(|it| self.demand_no_more(it, &within));
        if is_providers(entry) {
            self.provided.extend(within.iter().cloned());
        }
        self.said.extend(within);
    }

    fn demand(&mut self, bar: &Change, target: Option<Id>) {
        let is_lockout = locked_out_by(bar).is_some();
        for bar in self.under_last_names(bar, target) {
            let overruled = if is_lockout { &self.provided } else { &self.said };
            if !self.facts.upholds(&bar)
                && self.word_on(&bar).is_none_or(|it| !overruled.contains(&it))
            {
                let Findings { lifted, undone, .. } = &mut self.findings;
                if is_lockout { lifted } else { undone }.insert(line_of(&bar));
            }
        }
    }

    /// An `offboarding` whose own request has `given` something still takes all else, but for what the
    /// hold has given since.
    fn demand_no_more(&mut self, offboarding: &Change, given: &HashSet<Change>) {
        let Some(subject) = locked_out_by(offboarding) else { return };
        let untyped = Name::new(subject_of(subject)).expect("it is no longer than a name");
        for bar in self.under_last_names(offboarding, None) {
            let is_meant = |key: &Change| {
                let as_given = renamed(key.clone(), 0, &untyped);
                self.said.contains(key) || as_given.iter().chain([key]).any(|it| given.contains(it))
            };
            let held = locked_out_by(&bar).into_iter().flat_map(|it| self.facts.holdings(it));
            self.findings.lifted.extend(held.filter(|it| !is_meant(it)).map(|it| line_of(&it)));
        }
    }

    /// An administrator may mean anybody who has had a name. The provider says whom it means, its `target`.
    fn under_last_names(&self, bar: &Change, target: Option<Id>) -> Vec<Change> {
        let former = |name: &str| self.former_holders.get(&*fold_subject(name));
        let last_names = |id: &Id| {
            let repeated = self.last_names.get(id);
            repeated.into_iter().chain(repeated.and(self.facts.directory.subject(*id))).cloned()
        };
        let Some((id, subject)) = target.zip(locked_out_by(bar)) else {
            return under_all_names(bar, |name| {
                former(name).into_iter().flatten().flat_map(last_names).collect()
            });
        };
        // A name that she has left is its next holder's.
        let has_left_name = former(subject).is_some_and(|it| it.contains(&id));
        // Its other suspensions are of the deactivated as a group, and of administrators.
        let is_hers = has_left_name || !matches!(bar, Change::Suspend { .. });
        let carried =
            last_names(&id).filter(|_| is_hers).filter_map(|it| renamed(bar.clone(), 0, &it));
        carried.chain((!has_left_name).then(|| bar.clone())).collect()
    }

    /// The key of `change`, with one spelling for `user:ana` and `ana` where it covers both.
    fn word_on(&self, change: &Change) -> Option<Change> {
        let key = self.facts.key_of(change)?;
        match &key {
            Change::RevokeAll { subject } | Change::Resume { subject } => {
                renamed(key.clone(), 0, &subject_of(subject).parse().ok()?)
            }
            _ => Some(key),
        }
    }
}

fn offboarding_ended_by(change: &Change) -> Option<Change> {
    let gives = match change {
        Change::Grant { .. } | Change::WriteTuple { tombstone: false, .. } => true,
        Change::Join { group, .. } => group.as_str() != DEACTIVATED,
        _ => false,
    };
    let holder = gives.then(|| subjects_in(change))?.into_iter().next()?;
    Some(Change::RevokeAll { subject: holder.parse().ok()? })
}

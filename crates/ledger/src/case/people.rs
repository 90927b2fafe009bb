//! Keeps the records of [people] in step with the names of subjects.
//!
//! Those records follow from the names, so the audit trail says only who becomes
//! one. A person stays for good, as the lock-out and the blocks of a deleted user do.

use std::collections::BTreeSet;

use foldhash::HashMap;
use inforce_api::{Change, MAX_PEOPLE, Name};
use inforce_index::people::{self, NewSpelling, fold_subject, record_name};
use inforce_index::relate::Source;
use inforce_index::relate::plan::{self, RecordName};
use inforce_index::{Damaged, Delta, Edge, Id, Relation, Space, View};
use inforce_protocol::Position;

use super::subjects;
use crate::batch::Batch;
use crate::reads::name_of;
use crate::stage::Touch;
use crate::{Error, Ledger, Pin, fold_case};

/// Whether `name` is some spelling of a person.
pub(crate) fn is_person(view: View<'_>, name: &str) -> bool {
    intact(people::find(&view, name)).is_some()
}

/// The other subjects that are the same person as `name`. It spends no fuel.
pub(crate) fn others_called(view: View<'_>, name: &str) -> Vec<Id> {
    let found = intact(view.find(Space::Subject, name));
    shown(view, people::other_spellings(&view, name, found))
}

/// The same for a subject that `view` has.
pub(crate) fn others_of(view: View<'_>, subject: Id) -> Vec<Id> {
    let record = intact(Source::record(&view, Space::Subject, subject));
    shown(view, people::others_of(&view, (subject, record)))
}

/// The provider's spelling of the person `name` and the folded one, if no fact mentions them.
pub(crate) fn unstored_spellings(view: View<'_>, name: &str) -> Vec<String> {
    intact(people::unstored_spellings(&view, name))
}

/// Some other spellings of `name`, if it is a person, among which to seek one that nothing mentions.
pub(crate) fn possible_spellings(view: View<'_>, name: &str) -> impl Iterator<Item = String> {
    // The typed name `user:ana` is a spelling of `ana` too.
    let folded = fold_subject(name);
    let letters = if is_person(view, name) { 0..folded.len() } else { 0..0 };
    // In capitals as a whole, and then from each later letter on.
    let in_capitals = letters.filter_map(move |at| {
        let (start, rest) = folded.split_at_checked(at)?;
        Some(start.to_owned() + &rest.to_uppercase())
    });
    let all = unstored_spellings(view, name).into_iter().chain(in_capitals);
    all.filter(move |it| it != name && fold_case(it) == fold_subject(name))
}

/// What the record of a person lacks, if `subject` is about to get this `name`.
pub(crate) fn new_spelling(view: View<'_>, subject: Id, name: &str) -> Option<NewSpelling> {
    intact(NewSpelling::of(&view, subject, name))
}

/// The spellings of a `person` that facts mention.
fn spellings_of(view: View<'_>, person: Id) -> impl Iterator<Item = Id> {
    let listed = view.edges_from(Edge::spelling(person, Id(0))).map(|it| it.action);
    listed.filter(move |&it| !view.hides(Space::Subject, it))
}

fn shown(view: View<'_>, spellings: Result<Vec<Id>, Damaged>) -> Vec<Id> {
    let mut spellings = intact(spellings);
    spellings.retain(|&id| !view.hides(Space::Subject, id));
    spellings
}

fn intact<T>(read: Result<T, Damaged>) -> T {
    read.expect("the index is intact")
}

/// The entry that says since when somebody is a person. Only the audit trail asks.
fn entry_of(Position(since): Position) -> plan::Entry {
    let base = u64::from(Id::LIMIT);
    (0, [(since / base) as u32, (since % base) as u32])
}

impl Pin {
    /// The position from which whatever denies `name` has denied its other spellings, if it does.
    pub fn person_since(&self, name: &str) -> Option<Position> {
        let view = self.index.view();
        let (person, _) = intact(people::find(&view, name))?;
        let digits = view.edges(Relation::Plan, person).map(|it| u64::from(it.action.0));
        Some(Position(digits.fold(0, |high, low| high * u64::from(Id::LIMIT) + low)))
    }

    /// The changes that tell another cluster who the people are: all, or those who are locked out.
    pub(crate) fn copy_of_people(&self, all: bool) -> impl Iterator<Item = Change> {
        let view = self.index.view();
        let is_locked_out =
            move |person| spellings_of(view, person).any(|it| self.own_suspension(it).is_some());
        let records = (0..view.id_limit(Space::Action)).map(Id);
        let people = records
            .filter(move |&it| view.contains(Edge::person(it)) && (all || is_locked_out(it)));
        let mut names =
            people.filter_map(move |it| Name::new(intact(people::name_of(&view, it))?).ok());
        std::iter::from_fn(move || {
            let users = Vec::from_iter(names.by_ref().take(MAX_PEOPLE));
            (!users.is_empty()).then_some(Change::AddPeople { users })
        })
    }

    /// Those other spellings, as far as facts mention them.
    pub fn other_spellings(&self, name: &str) -> impl Iterator<Item = String> {
        let view = self.index.view();
        others_called(view, name).into_iter().map(move |it| name_of(view, Space::Subject, it))
    }
}

impl Ledger {
    /// Whether whatever denies `name` denies its other spellings too.
    pub fn is_person(&self, name: &str) -> bool {
        is_person(self.index.view(), name)
    }

    /// Makes people of `users` at the position at which `write` applies a request, if it does.
    pub fn with_new_people<T>(
        &mut self,
        users: Vec<Name>,
        write: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.case_index.new_people = users;
        let written = write(self);
        self.case_index.new_people = Vec::new();
        written
    }

    /// Makes people of `users`, at a position that changes nothing else.
    pub fn add_people(&mut self, position: Position, users: Vec<Name>) -> Result<Delta, Error> {
        self.pass(position);
        let finished =
            Batch::new(self.index.view(), &mut self.names, &mut self.stores, self.edition).finish();
        self.with_new_people(users, |ledger| ledger.publish(finished))
    }

    /// Adds to `delta` the new people, and what its names change in the records of all.
    pub(crate) fn follow_people(&mut self, delta: &mut Delta) {
        let users = std::mem::take(&mut self.case_index.new_people);
        let view = self.index.bare_view();
        let mut new = HashMap::<RecordName, Id>::default();
        let mut spellings = Vec::new();
        for user in users.iter().filter(|it| !is_person(view, it)) {
            let Some(name) = record_name(user).filter(|it| !new.contains_key(it)) else { continue };
            // The edge keeps the mention that taking the id makes.
            let person = self.names.take(Space::Action);
            delta.set_name(Space::Action, person, Some(&name));
            delta.set_edge(Edge::person(person), true);
            people::edges_of_name(person, user).for_each(|edge| delta.set_edge(edge, true));
            for edge in plan::edges(person, [entry_of(self.position())]) {
                self.names.mention(Space::Action, person);
                delta.set_edge(edge, true);
            }
            new.insert(name, person);
            self.case_index.made_people.push(user.clone());
            // The folded spelling of `USER:ana` is itself a spelling of `ana`.
            let stored = self.case_index.spellings(view, user);
            let stored = stored.filter(|it| record_name(&it.1) == Some(name)).map(|it| it.0);
            spellings.extend(stored.map(|subject| NewSpelling { person, subject, listed: None }));
        }
        let of_new = |subject, name: &str| {
            let person = *(!new.is_empty()).then(|| new.get(&record_name(name)?))??;
            Some(NewSpelling { person, subject, listed: None })
        };
        let spelling = |id, name: &str| new_spelling(view, id, name).or_else(|| of_new(id, name));
        let mut freed = Vec::new();
        for (id, name) in subjects(delta) {
            match name {
                Some(name) => spellings.extend(spelling(id, name)),
                None => freed.extend(spelling(id, &name_of(view, Space::Subject, id))),
            }
        }
        let added = BTreeSet::from_iter(NewSpelling::edges(spellings));
        let removed = freed.into_iter().flat_map(|NewSpelling { person, subject, .. }| {
            let way_back = Some(Edge::spelling_of(subject, person));
            let way_back = way_back.filter(|it| view.contains(*it) || added.contains(it));
            way_back.into_iter().chain([Edge::spelling(person, subject)])
        });
        let edges = Vec::from_iter(
            added.iter().map(|&edge| (edge, true)).chain(removed.map(|edge| (edge, false))),
        );
        self.watches.tell(|| edges.iter().map(|&(edge, is_new)| Touch::Edge(edge, is_new)));
        edges.into_iter().for_each(|(edge, is_there)| delta.set_edge(edge, is_there));
    }
}

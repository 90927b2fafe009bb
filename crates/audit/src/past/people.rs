//! The other spellings of a provider's user at a past time, whose lock-outs and blocks reached her.

use std::collections::BTreeSet;

use inforce_api::Name;
use inforce_ledger::{Ledger, Pin, fold_subject};
use inforce_protocol::Position;

use crate::{ReadError, Reader};

/// A name that was a person's, and the others that she may have had.
pub(super) struct Person {
    name: Name,
    pub(super) other_spellings: BTreeSet<String>,
}

impl Reader {
    /// Who `subject` was at `position`, if she was a person by then.
    ///
    /// A spelling may have lost its last fact since, and no filter can find a name in any case. So
    /// this reads every later record.
    pub(super) fn person_at(
        &self,
        position: Position,
        subject: &str,
        present: &Pin,
    ) -> Result<Option<Person>, ReadError> {
        let since = present.person_since(subject).filter(|&it| it <= position);
        let Some(name) = since.and_then(|_| Name::new(subject).ok()) else { return Ok(None) };
        let folded = fold_subject(subject);
        let mut other_spellings = BTreeSet::from_iter(present.other_spellings(subject));
        for meta in self.metas(position, present.position()) {
            for linked in self.segment(meta)?.between(position, present.position()) {
                let record = linked.record();
                let names = record.effects().filter(|it| !it.1).map(|it| it.0.from);
                other_spellings
                    .extend(names.filter(|it| fold_subject(it) == folded).map(String::from));
            }
        }
        other_spellings.remove(subject);
        Ok(Some(Person { name, other_spellings }))
    }
}

impl Person {
    /// Tells a state that has been rebuilt of her.
    pub(super) fn add_to(self, ledger: &mut Ledger) -> Result<(), inforce_ledger::Error> {
        ledger.add_people(ledger.position().next(), vec![self.name]).map(drop)
    }
}

/// The other spellings of `person`, if there is one.
pub(super) fn others(person: Option<&Person>) -> impl Iterator<Item = &String> {
    person.into_iter().flat_map(|it| &it.other_spellings)
}

//! Users by their display names, for administrators who do not know their subjects.

use std::collections::BTreeSet;

use inforce_api::{PageSize, PeopleRequest, Person};
use serde::Deserialize;

use super::{Directory, Record};
use crate::Kind;

impl Directory {
    /// The users that `request` asks for, except those with no display name. A search has no index,
    /// and reads every user unless it finds a pageful.
    pub fn people(&self, request: &PeopleRequest) -> Vec<Person> {
        // Repeating a subject must not multiply the reply.
        let subjects = BTreeSet::from_iter(&request.subjects);
        let mut people = Vec::from_iter(
            subjects.iter().filter_map(|it| self.record(self.user(it)?.0)?.person()),
        );
        if let Some(wanted) = request.contains.as_deref().map(str::to_lowercase) {
            let everybody = self.all(Kind::User).values().filter_map(|user| user.person());
            let found = everybody.filter(|it| it.display_name.to_lowercase().contains(&wanted));
            people.extend(found.take(PageSize::default().get()));
        }
        people
    }
}

impl Record {
    /// Parses only the one attribute. A quote within a string is escaped, so this text can only be that.
    fn person(&self) -> Option<Person> {
        let (_, value) = self.attributes.split_once(r#""displayName":"#)?;
        let display_name = String::deserialize(&mut serde_json::Deserializer::from_str(value));
        Some(Person { subject: self.subject.clone(), display_name: display_name.ok()? })
    }
}

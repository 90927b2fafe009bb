//! What a worker answers to every check that can be spelled from the clinic's names.

use std::collections::BTreeSet;

use inforce_index::relate::Scope;
use inforce_index::relate::Unanswerable::{InvalidLink, Malformed, UnknownUser};
use inforce_index::{Question, ReadError, Reader};

use super::steps::{CHARTS, GROUPS, STORE, users};
use crate::product::Product;

pub(super) const RELATIONS: [&str; 5] = ["reader", "open", "treats", "blocked", "on_call"];

/// A check's subject, action and resource. Only in the store does a resource have a colon.
pub(super) type Check = [String; 3];

/// The checks that are allowed.
pub(super) struct Answers(pub(super) BTreeSet<Check>);

impl Answers {
    pub(super) fn of(product: &Product) -> Self {
        let reader = product.reader_at(0);
        let mut checks = Vec::new();
        for user in store_users() {
            for (relation, object) in targets() {
                checks.push([user.clone(), relation.to_owned(), object]);
            }
        }
        for subject in subjects() {
            let resources = CHARTS.map(|it| format!("chart/{it}"));
            checks.extend(resources.map(|it| [subject.clone(), "reader".to_owned(), it]));
        }
        checks.retain(|it| ask(&reader, it, Scope::new(STORE)) == Some(true));
        Self(BTreeSet::from_iter(checks))
    }

    pub(super) fn allow(&self, check: [&str; 3]) -> bool {
        self.0.contains(&check.map(String::from))
    }
}

/// The users and the usersets of the store.
pub(super) fn store_users() -> impl Iterator<Item = String> {
    let users = users().into_iter().map(|it| format!("user:{it}"));
    users.chain(GROUPS.map(|it| format!("group:{it}#member")))
}

/// Each relation of each object in the store.
pub(super) fn targets() -> impl Iterator<Item = (&'static str, String)> {
    let charts = CHARTS.into_iter().flat_map(|id| RELATIONS.map(|it| (it, format!("chart:{id}"))));
    charts.chain(GROUPS.map(|it| ("member", format!("group:{it}"))))
}

/// The subjects of grants.
pub(super) fn subjects() -> impl Iterator<Item = String> {
    let users = users().into_iter().flat_map(|it| [format!("user:{it}"), it]);
    users.chain(GROUPS.map(|it| format!("group/{it}")))
}

/// There is no answer for a name that no tuple can spell, unless some fact mentions it. Nor is
/// there for `user:gus#1`, which is read as a userset.
pub(super) fn ask(reader: &Reader, check: &Check, scope: Scope<'_>) -> Option<bool> {
    let [subject, action, resource] = check;
    let scope = resource.contains(':').then_some(scope);
    let mut allowed = [false];
    let question = Question { scope, ..Question::new(subject, action, resource) };
    match reader.check(&[question], &mut allowed) {
        Ok(_) => Some(allowed[0]),
        Err(ReadError::Unanswerable(_, Malformed(_) | UnknownUser | InvalidLink(_))) => None,
        Err(other) => panic!("{check:?}: {other}"),
    }
}

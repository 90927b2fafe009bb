//! Whose open sessions a request answers for, going by what it names and not by what it changed (L7).

use std::cell::LazyCell;
use std::collections::BTreeSet;

use foldhash::HashSet;
use inforce_api::TypedId;
use inforce_index::people::fold_subject;
use inforce_index::{Relation, Space};
use inforce_model::known_spellings;

use super::Pin;
use crate::bearing::{Bearing, Whom};
use crate::{Op, TupleKey};

impl Pin {
    /// Whether some of these `changes` are not provably plain additions at `unix_ms`.
    pub fn may_end_sessions(&self, changes: &[Op<'_>], unix_ms: u64) -> bool {
        self.aims(changes, unix_ms).next().is_some()
    }

    /// The folded spellings of the people who may lose by those changes, sorted. There are none to give if
    /// one is aimed at a group, a userset, a link or the rules, and so at anybody.
    pub fn losers(&self, changes: &[Op<'_>], unix_ms: u64) -> Option<Vec<String>> {
        let open_types = LazyCell::new(|| self.open_types());
        let mut people = Vec::new();
        for whom in self.aims(changes, unix_ms) {
            let name = match whom {
                Whom::Holder(name) if !self.is_group(name) => name,
                Whom::Subject(name)
                    if !self.is_group(name) && !self.is_object(name, &open_types) =>
                {
                    name
                }
                Whom::UserOf(tuple) if self.counts_for_its_user_alone(tuple) => tuple.user,
                _ => return None,
            };
            people.extend(known_spellings(name).map(|it| fold_subject(&it).into_owned()));
        }
        people.sort_unstable();
        people.dedup();
        Some(people)
    }

    /// The [short hashes](inforce_protocol::SubjectHash::short) under which the sessions of these
    /// [losers](Self::losers) may be known. One that began before a rename has its user's old name.
    pub fn session_subjects(&self, losers: &[String]) -> BTreeSet<u32> {
        self.former.with_old_names(losers)
    }

    fn aims<'a>(&self, changes: &[Op<'a>], unix_ms: u64) -> impl Iterator<Item = Whom<'a>> {
        let changes = changes.iter().zip(self.lead_to_barriers(changes));
        changes.filter_map(move |(change, locks_out)| match change.bearing(unix_ms) {
            Bearing::Gives => None,
            Bearing::Connects(whom) => locks_out.then_some(whom),
            Bearing::Narrows(whom) | Bearing::Takes(whom) => Some(whom),
            Bearing::Rearranges => Some(Whom::Anybody),
        })
    }

    /// A group's last member may have left since her session was told to close.
    fn is_group(&self, name: &str) -> bool {
        known_spellings(name).any(|it| it.starts_with("group/") || self.has(Relation::Members, &it))
    }

    /// Whether others may have a relation on `name`, as a team's members or a doctor's delegates do.
    fn is_object(&self, name: &str, open_types: &HashSet<&str>) -> bool {
        known_spellings(name).any(|name| {
            TypedId::of_subject(&name).is_some_and(|it| open_types.contains(it.kind))
                || [Relation::Users, Relation::Usersets].into_iter().any(|it| self.has(it, &name))
        })
    }

    /// The types whose objects count as such without any stored tuple. A `user` mostly stands for herself.
    fn open_types(&self) -> HashSet<&str> {
        let types = self.stores.labels.values().filter_map(|label| {
            let (kind, _) = label.name.split_once('#')?;
            (kind != "user" || label.is_supplied).then_some(kind)
        });
        types.collect()
    }

    /// Whether `tuple` names no userset and no wildcard, and no model follows it as a link.
    fn counts_for_its_user_alone(&self, tuple: TupleKey<'_>) -> bool {
        let stores = &self.stores;
        stores.home(self.index.view(), tuple).is_some_and(|home| {
            home.relation == Relation::Objects
                && stores.readers(home.label).all(|it| stores.label_in(it, home.label).visits == 0)
        })
    }

    fn has(&self, relation: Relation, subject: &str) -> bool {
        let id = self.index.view().id(Space::Subject, subject);
        id.is_some_and(|id| self.edges(relation, id).next().is_some())
    }
}

//! Tells the ledger which names are people's, and ties administrators to those people.
//!
//! Entries before the third edition do neither. [A pass](super::old_leavers) makes up for them.

use inforce_api::{InDirectory, Name};
use inforce_ledger::{Edition, fold_case};
use inforce_scim::Directory;

use super::State;
use super::appointments::has_other_rights;

impl State {
    /// Who become people, if a provider's request leaves this `directory`.
    pub(crate) fn new_people(&self, directory: &Directory) -> Vec<Name> {
        if self.ledger.edition() < Edition::Third {
            return Vec::new();
        }
        self.new_people_among(directory.names_unlike(&self.directory), directory)
    }

    /// The same, of some `names` of present and former users. No user's lock-out may stop a provider.
    pub(crate) fn new_people_among(
        &self,
        mut names: Vec<Name>,
        directory: &Directory,
    ) -> Vec<Name> {
        names.retain(|it| {
            !self.ledger.is_person(it) && directory.is_one_person(it, &self.directory, &self.ledger)
        });
        self.without_providers(names)
    }

    /// Whether one of `users` is another spelling of a provider, whom her lock-out would stop.
    pub(super) fn spells_a_provider(&self, users: &[&str]) -> bool {
        let new = users.iter().copied().filter(|it| !self.ledger.is_person(it));
        let new = Vec::from_iter(new.flat_map(Name::new));
        new.len() != self.without_providers(new).len()
    }

    fn without_providers(&self, mut names: Vec<Name>) -> Vec<Name> {
        let provisioners = self.provisioners().take_while(|_| !names.is_empty());
        let providers = Vec::from_iter(provisioners.filter(|it| self.could_be_provider(it)));
        names.retain(|name| {
            providers.iter().all(|&it| it == name || fold_case(it) != fold_case(name))
        });
        names
    }

    /// Ties to their users the administrators whose names a provider's request gives in `directory`.
    pub(crate) fn match_administrators(&self, directory: &mut Directory) {
        if self.ledger.edition() < Edition::Third {
            return;
        }
        for gained in directory.names_gained(&self.directory) {
            for name in self.administrators_spelt_like(&gained) {
                directory.match_administrator(name, self.could_be_provider(name));
            }
        }
    }

    /// The same for one who has just been appointed.
    pub(super) fn match_administrator(&mut self, name: &Name) {
        if self.ledger.edition() >= Edition::Third {
            self.directory.match_administrator(name, self.could_be_provider(name));
        }
    }

    /// The same for all whom earlier releases appointed.
    pub(super) fn match_old_administrators(&mut self) {
        for (name, _) in self.administrators.clone().all() {
            self.directory.keep_lost(name);
            self.match_administrator(name);
        }
    }

    fn could_be_provider(&self, name: &str) -> bool {
        let is_outside = || self.directory.identify(name) == Some(InDirectory::Outside);
        let rights = self.administrators.rights(name).filter(|it| it.provision);
        rights.is_some_and(|it| !has_other_rights(it) || is_outside())
            && !self.directory.is_stated_user(name)
    }

    fn administrators_spelt_like<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Name> {
        let folded = fold_case(name);
        self.administrators.all().map(|it| it.0).filter(move |it| match it.is_ascii() {
            true => it.eq_ignore_ascii_case(&folded),
            false => fold_case(it) == folded,
        })
    }
}

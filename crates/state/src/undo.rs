//! What a restore undoes, and what its hold does for the identity provider's users whom it has left out.

mod without;

use std::io;

use inforce_api::Name;
use inforce_index::Delta;
use inforce_protocol::{Author, Position};

pub use self::without::{Mishap, Undo};
use super::State;

impl State {
    /// Makes people of the names that users have had and given up in what a restore leaves out, so
    /// that a lock-out or a block which root repeats covers all their spellings. If there are any,
    /// that takes a position in this `term`. No cache may have this state yet.
    pub fn add_former_names(&mut self, names: Vec<Name>, term: u64) -> io::Result<()> {
        let people = self.new_people_among(names, &self.directory);
        if !people.is_empty() {
            self.head.history.append(Author::Consensus { term, content: b"people" });
            let position = self.head.history.position();
            self.ledger.add_people(position, people).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Treats those whose creation or rename root has repeated as if the provider had sent them.
    pub(super) fn settle_left_out(
        &mut self,
        position: Position,
        delta: &mut Delta,
    ) -> io::Result<()> {
        let before = self.directory.without_repeated();
        let mut directory = std::mem::replace(&mut self.directory, before);
        directory.settle_left_out(&self.ledger);
        self.match_administrators(&mut directory);
        let people = self.new_people(&directory);
        if !people.is_empty() {
            delta.merge(self.ledger.add_people(position, people).map_err(io::Error::other)?);
        }
        self.directory = directory;
        Ok(())
    }
}

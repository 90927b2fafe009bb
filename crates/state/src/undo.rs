//! What a hold does for the identity provider's users whom the restore had left out.

use std::io;

use inforce_api::{Change, Timestamp};
use inforce_index::Delta;
use inforce_protocol::Position;
use inforce_scim::Mismatch;

use super::State;

impl State {
    /// See [`inforce_scim::Directory::mismatch_of_rename`].
    pub fn mismatch_of_rename(&self, changes: &[Change], now: Timestamp) -> Option<Mismatch> {
        self.with_staff(|staff| {
            self.directory.mismatch_of_rename(changes, &self.ledger, staff, now)
        })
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

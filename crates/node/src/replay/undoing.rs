//! What the true replay of an archive leaves for the one that [undoes](inforce_state::Undo) some requests.

use std::collections::{BTreeSet, HashMap};
use std::io;

use inforce_api::{AuditEntry, AuditQuery, Name, PageSize};
use inforce_audit::Reader;
use inforce_ledger::fold_subject;
use inforce_protocol::{CertificateId, Position};
use inforce_scim::Directory;
use inforce_state::{Mishap, Undo};

use crate::release::{Owed, subjects_in};

/// The log as it really was.
pub struct Original {
    pub(super) undo: Undo,
    pub(super) trail: Reader,
    /// At its end.
    pub(super) directory: Directory,
    /// The bars that its later requests have left.
    pub(super) owed: Owed,
    /// The certificates that were revoked by then.
    pub revoked: Vec<CertificateId>,
}

/// A later request that an undo may have changed beyond what was meant.
pub struct Affected {
    /// As it was.
    pub entry: AuditEntry,
    /// What is the matter with it now.
    pub why: String,
}

impl Original {
    /// The first position to undo at which no request has applied.
    pub fn first_unfound(&self) -> Option<Position> {
        self.undo.first_unfound()
    }

    /// The requests to undo, with some of their changes.
    pub fn mistakes(&self) -> io::Result<Vec<AuditEntry>> {
        self.undo.mistakes().iter().map(|&it| self.entry_at(it)).collect()
    }

    /// What to look at, after a second replay that has had these `mishaps` and left this `directory`.
    pub(super) fn affected(
        &self,
        mishaps: &[(Position, Mishap)],
        directory: &Directory,
    ) -> io::Result<Vec<Affected>> {
        let mut affected = Vec::new();
        for &(position, mishap) in mishaps {
            let why = match mishap {
                Mishap::Dropped => "no longer applies, so repeat any of it that should",
                Mishap::NotJudged => "cannot be judged again, so it may carry the mistake along",
                Mishap::Refused => {
                    "was refused, perhaps only because of the mistake, so send it again if it should apply"
                }
            };
            affected.push(Affected { entry: self.entry_at(position)?, why: why.to_owned() });
        }
        let unlike = self.directory.renames_since(directory);
        let renames = self.undo.renames().iter().cloned().chain(unlike);
        affected.extend(self.first_naming(renames.collect())?);
        affected.sort_by_key(|it| it.entry.position);
        Ok(affected)
    }

    fn entry_at(&self, position: Position) -> io::Result<AuditEntry> {
        let entry = self.first_after(position.previous())?;
        let trimmed =
            || io::Error::other(format!("the audit trail has been trimmed past {position}"));
        entry.filter(|it| it.position == position).ok_or_else(trimmed)
    }

    /// For each of the `renames`, the first request after the first mistake that applied, is no mistake,
    /// and has the new name. Any spelling counts, since a lock-out or a block covers them all.
    fn first_naming(&self, renames: BTreeSet<[Name; 2]>) -> io::Result<Vec<Affected>> {
        let mut sought: HashMap<String, Vec<[Name; 2]>> = HashMap::new();
        for rename in renames {
            sought.entry(fold_subject(&rename[1]).into_owned()).or_default().push(rename);
        }
        let mistakes = self.undo.mistakes();
        let mut after = mistakes.first().copied().unwrap_or_default();
        let mut affected = Vec::new();
        while !sought.is_empty() && after < self.trail.position() {
            let (entries, next) = self.trail.follow(after).map_err(io::Error::other)?;
            for entry in entries.iter().filter(|it| !mistakes.contains(&it.position)) {
                let named = entry.changes.iter().flat_map(subjects_in);
                for [old, new] in
                    named.filter_map(|it| sought.remove(&*fold_subject(&it))).flatten()
                {
                    let why = format!(
                        "and any later ones name {new}, who was called {old} without the mistake, so \
                         repeat their removals under both names"
                    );
                    affected.push(Affected { entry: self.entry_at(entry.position)?, why });
                }
            }
            after = next;
        }
        Ok(affected)
    }

    fn first_after(&self, position: Position) -> io::Result<Option<AuditEntry>> {
        const CHANGES_SHOWN: usize = 100;
        let mut query = AuditQuery {
            after: Some(position),
            oldest_first: true,
            limit: PageSize::try_from(1).expect("a page may have one entry"),
            changes_each: Some(CHANGES_SHOWN),
            ..AuditQuery::default()
        };
        loop {
            let mut page = self.trail.search(&query).map_err(io::Error::other)?;
            if !page.entries.is_empty() || page.next.is_none() {
                return Ok(page.entries.pop());
            }
            query.after = page.next;
        }
    }
}

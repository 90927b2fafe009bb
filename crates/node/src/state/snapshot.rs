//! The state and the audit trail, as the body of a snapshot or a backup.

use std::io::{self, BufReader, Read};
use std::sync::Arc;

use inforce_audit::Trail;
use inforce_ledger::Ledger;
use inforce_log::{Founding, WriteSnapshot};
use inforce_protocol::{Head, Membership};
use serde::de::DeserializeOwned;

use super::{Additions, State};

impl State {
    /// Pins the state, cheaply. `trail` gives the audit trail at the same position.
    pub(crate) fn snapshot(
        &self,
        trail: impl FnOnce() -> io::Result<Trail> + Send + 'static,
    ) -> WriteSnapshot {
        let ledger = self.ledger.snapshot();
        let mut additions = self.additions.clone();
        additions.issuers = self.administrators.issuers.clone();
        let Membership { nodes, roster, .. } = &*self.head.membership;
        let rest = (
            (self.head.history.clone(), nodes.clone(), roster.clone()),
            self.rosters.clone(),
            self.administrators.clone(),
            self.directory.clone(),
            additions,
            self.mode,
            self.administrators.review_list.clone(),
            (self.directory.plain_groups.clone(), self.former_members.clone()),
            (self.version, self.enrolments.clone()),
        );
        Box::new(move |out| {
            ledger.write(&mut *out)?;
            trail()?.write(&mut *out)?;
            postcard::to_io(&rest, out).map(drop).map_err(io::Error::other)
        })
    }

    /// Reads what [`snapshot`](Self::snapshot) wrote, in this release or an earlier one.
    pub(crate) fn restore(
        from: impl Read,
        founding: Option<Founding>,
    ) -> io::Result<(Self, Trail)> {
        let mut from = BufReader::new(from);
        let ledger = Ledger::restore(&mut from).map_err(io::Error::other)?;
        let trail = Trail::read(&mut from)?;
        let mut rest = Vec::new();
        from.read_to_end(&mut rest)?;
        let (((history, nodes, roster), rosters, administrators, directory), rest) =
            postcard::take_from_bytes(&rest).map_err(io::Error::other)?;
        let (additions, rest) = take_or_default::<Additions>(rest)?;
        let (mode, rest) = take_or_default(rest)?;
        let (review_list, rest) = take_or_default(rest)?;
        let ((plain_groups, former_members), rest) = take_or_default(rest)?;
        let ((version, enrolments), _) = take_or_default(rest)?;

        let head = Head { history, ..Head::default() };
        let mut state = Self {
            ledger,
            head,
            rosters,
            administrators,
            directory,
            additions,
            mode,
            former_members,
            version,
            enrolments,
        };
        state.directory.plain_groups = plain_groups;
        let administrators = Arc::make_mut(&mut state.administrators);
        administrators.issuers = std::mem::take(&mut state.additions.issuers);
        administrators.review_list = review_list;
        state.set_membership(nodes, roster);
        if let Some(founding) = founding {
            state.begin_anew(founding);
        }
        Ok((state, trail))
    }
}

/// An earlier release's snapshot ends sooner.
fn take_or_default<T: Default + DeserializeOwned>(rest: &[u8]) -> io::Result<(T, &[u8])> {
    match rest {
        [] => Ok((T::default(), rest)),
        _ => postcard::take_from_bytes(rest).map_err(io::Error::other),
    }
}

//! The Raft state machine: applies committed entries to the state, passes the results on to the
//! leases, the feed and the audit trail, and writes and restores snapshots.

use std::io::{self, BufReader, Read};
use std::sync::Arc;

use bytes::Bytes;
use inforce_audit::{Trail, TrailWriter};
use inforce_ledger::Ledger;
use inforce_log::{Committed, Founding, WriteSnapshot};
use inforce_protocol::{Head, Membership, Position};

use crate::audit::Stamper;
use crate::feed::Batcher;
use crate::leases::Leases;
use crate::revocations::Revocations;
use crate::state::{Additions, Consequences, NextExpiry, SharedRights, SharedState, State};

/// The log calls this on one thread, in the order of its entries.
pub(crate) struct Machine {
    pub(crate) revocations: Revocations,
    pub(crate) state: SharedState,
    pub(crate) leases: Arc<Leases>,
    pub(crate) batcher: Batcher,
    pub(crate) next_expiry: NextExpiry,
    pub(crate) rights: SharedRights,
    pub(crate) trail_writer: TrailWriter,
    pub(crate) stamper: Arc<Stamper>,
}

impl inforce_log::Machine for Machine {
    fn apply(&mut self, entries: &[Committed]) -> io::Result<Vec<Bytes>> {
        let upto = entries.last().map_or(Position::ZERO, |entry| entry.position);
        self.leases.expect(upto);
        self.batcher.expect(upto, entries.iter().map(Committed::command_bytes).sum());
        let mut state = self.state.lock();
        let mut consequences = Consequences::default();
        let membership = state.head.membership.clone();
        let replies = entries
            .iter()
            .map(|entry| state.apply(entry, &mut consequences))
            .collect::<io::Result<_>>()?;
        let position = state.ledger.position();
        // First, so that a change of rights counts here by the time that it is in force here.
        self.rights.send_modify(|rights| {
            (rights.applied, rights.administrators) = (position, state.administrators.clone());
            if !consequences.delta.is_empty() {
                rights.suspensions = state.ledger.suspensions();
            }
        });
        if !Arc::ptr_eq(&membership, &state.head.membership) {
            self.revocations.add(&state.head.membership.revoked);
        }
        self.stamper.expect(consequences.last_event());
        self.leases.advance(&state.head, &state.rosters);
        self.next_expiry.follow(&state.ledger);
        self.batcher.add(state.head.clone(), consequences.delta);
        drop(state);
        self.trail_writer.record(consequences.news, position);
        Ok(replies)
    }

    fn flush(&mut self) {
        // A trail writer that has failed stops the node by itself.
        _ = self.trail_writer.copy()();
    }

    fn snapshot(&mut self) -> WriteSnapshot {
        let state = self.state.lock();
        let (ledger, trail) = (state.ledger.pin(), self.trail_writer.copy());
        let mut additions = state.additions.clone();
        additions.issuers = state.administrators.issuers.clone();
        let Membership { nodes, roster, .. } = &*state.head.membership;
        let rest = (
            (state.head.history.clone(), nodes.clone(), roster.clone()),
            state.rosters.clone(),
            state.administrators.clone(),
            state.directory.clone(),
            additions,
        );
        Box::new(move |out| {
            ledger.write_snapshot(&mut *out)?;
            trail()?.write(&mut *out)?;
            postcard::to_io(&rest, out).map(drop).map_err(io::Error::other)
        })
    }

    fn restore(&mut self, from: &mut dyn Read, founding: Option<Founding>) -> io::Result<()> {
        let mut from = BufReader::new(from);
        let ledger = Ledger::restore(&mut from).map_err(io::Error::other)?;
        let trail = Trail::read(&mut from)?;
        let mut rest = Vec::new();
        from.read_to_end(&mut rest)?;
        let (((history, nodes, roster), rosters, administrators, directory), rest) =
            postcard::take_from_bytes(&rest).map_err(io::Error::other)?;
        let additions = match rest {
            [] => Additions::default(),
            _ => postcard::from_bytes(rest).map_err(io::Error::other)?,
        };

        let mut state = self.state.lock();
        let head = Head { history, ..Head::default() };
        *state = State { ledger, head, rosters, administrators, directory, additions };
        Arc::make_mut(&mut state.administrators).issuers =
            std::mem::take(&mut state.additions.issuers);
        state.set_membership(nodes, roster);
        self.revocations.add(&state.head.membership.revoked);
        if let Some(founding) = founding {
            state.begin_anew(founding);
        }
        self.rights.send_replace(state.applied_rights());
        self.stamper.expect(trail.unstamped());
        self.trail_writer.replace(trail);
        self.leases.advance(&state.head, &state.rosters);
        self.next_expiry.follow(&state.ledger);
        self.batcher.restart(state.head.clone());
        Ok(())
    }
}

//! Carries out an order on the node that is believed to lead. It is never passed on from here.

use std::time::UNIX_EPOCH;

use openraft::errors::{ClientWriteError, RaftError};
use openraft::raft::ClientWriteResponse;

use super::{Done, Order};
use crate::ProposeError::{NotApplied, Unknown};
use crate::life::Life;
use crate::types::{Proposal, Types};
use crate::{ChangeError, Stamp};

type Written = Result<ClientWriteResponse<Types>, RaftError<Types, ClientWriteError<Types>>>;

impl Life {
    pub(crate) async fn obey(&self, order: Order) -> Result<Done, ChangeError> {
        let raft = self.raft.get().ok_or(NotApplied)?;
        match order {
            Order::Append(command) => {
                let stamp = Stamp { life: self.id, unix_ms: unix_ms() };
                done(raft.client_write(Proposal { stamp, command }).await)
            }
            Order::Change { change, basis } => {
                Box::pin(self.change_members(raft, change, basis)).await
            }
            Order::HandOver(from) => Box::pin(self.hand_over(raft, from)).await,
        }
    }
}

pub(crate) fn unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
}

pub(super) fn done(written: Written) -> Result<Done, ChangeError> {
    match written.map_err(RaftError::into_api_error) {
        Ok(written) => Ok(Done { id: Some(written.log_id), reply: written.data }),
        // openraft says this only of a proposal that it has not appended.
        Err(Some(ClientWriteError::ForwardToLeader(_))) => Err(NotApplied.into()),
        Err(Some(ClientWriteError::PreconditionFailed(_))) => Err(ChangeError::Overtaken),
        Err(Some(ClientWriteError::ChangeMembershipError(refusal))) => {
            Err(ChangeError::Refused(refusal.to_string()))
        }
        Err(Some(ClientWriteError::LogEntryDiscarded(_)) | None) => Err(Unknown.into()),
    }
}

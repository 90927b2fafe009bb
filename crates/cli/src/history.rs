//! Keeps a command of many writes within one history of the cluster.

use std::cell::OnceCell;

use anyhow::{Result, ensure};
use inforce_api::WriteReply;
use inforce_protocol::Origin;

/// The history that a command's first write went to.
#[derive(Default)]
pub(crate) struct History(OnceCell<Origin>);

impl History {
    /// Fails if `reply` is from another, in which the earlier writes need not be in force.
    pub(crate) fn follow(&self, reply: &WriteReply) -> Result<()> {
        ensure!(
            *self.0.get_or_init(|| reply.token.origin) == reply.token.origin,
            "the cluster has begun a new history, by a restore, a skip or a forced excuse. That \
             may lack any of what this command wrote before, so start again"
        );
        Ok(())
    }
}

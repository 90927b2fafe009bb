//! N7: drops a request that may have waited through a pause, just before it would be proposed.
//!
//! The HTTP server gives each request's task a [`Ticket`], and the one place that submits requests
//! looks at it before each attempt. So the rule covers every route, and a pause while a body is read
//! or a request waits. The leader tells a pause after that look by the node's [silence](super::silences).

use std::sync::Arc;

use inforce_http::Peer;
use inforce_index::boottime;
use inforce_protocol::Moment;

use super::Pauses;

tokio::task_local! {
    static TICKET: Option<Ticket>;
}

/// When and where a request was read.
#[derive(Clone)]
pub(crate) struct Ticket {
    pub(crate) client: Arc<Peer>,
    pub(crate) read: Moment,
}

impl Ticket {
    /// The running task's, which holds for all that the task proposes.
    pub(crate) fn current() -> Option<Self> {
        TICKET.try_with(Clone::clone).ok().flatten()
    }

    /// Whether its request may have been given up, by the `pauses` that are known.
    pub(crate) fn is_held_up(&self, pauses: &Pauses) -> bool {
        let accepted = || boottime() - self.client.accepted.elapsed();
        if pauses.around(self.read).is_some_and(|pause| accepted() < pause.accepted_by) {
            // Its next request would be dropped too, and one on a new connection is not.
            self.client.close.notify_one();
            return true;
        }
        pauses.reverted.is_cancelled()
    }
}

/// Runs `handler` for the request that has this `ticket`.
pub(crate) fn with_ticket<F: Future>(
    ticket: Option<Ticket>,
    handler: F,
) -> impl Future<Output = F::Output> {
    TICKET.scope(ticket, handler)
}

//! N7: drops a request that may have waited through a pause, just before it would be proposed.
//!
//! The HTTP server gives each request's task a [`Ticket`], and the one place that proposes looks at
//! it. So the rule covers every route, and a pause while a body is read or a request waits in line.

use std::cell::Cell;
use std::sync::Arc;

use inforce_http::Peer;
use inforce_index::boottime;
use inforce_log::ProposeError;
use inforce_protocol::Moment;

use super::Pauses;
use crate::write::WriteError;

tokio::task_local! {
    static TICKET: Cell<Option<Ticket>>;
}

/// When and where a request was read.
pub(crate) struct Ticket {
    pub(crate) pauses: Arc<Pauses>,
    pub(crate) client: Arc<Peer>,
    pub(crate) read: Moment,
}

impl Ticket {
    /// The running task's, so that another task can carry its request on.
    pub(crate) fn take() -> Option<Self> {
        TICKET.try_with(Cell::take).ok().flatten()
    }
}

/// Runs `handler` for the request that has this `ticket`.
pub(crate) fn with_ticket<F: Future>(
    ticket: Option<Ticket>,
    handler: F,
) -> impl Future<Output = F::Output> {
    TICKET.scope(Cell::new(ticket), handler)
}

/// Fails if the running task's request may have been given up. Only its first proposal is judged,
/// since "nothing applied" would be untrue of a later one.
pub(crate) async fn drop_if_held_up() -> Result<(), WriteError> {
    let Some(ticket) = Ticket::take() else { return Ok(()) };
    let Ticket { pauses, client, read } = &ticket;
    let is_known = pauses.catch_up().await;
    let accepted = boottime() - client.accepted.elapsed();
    let error = match pauses.around(*read) {
        Some(pause) if accepted < pause.accepted_by => {
            // Its next request would be dropped too, and one on a new connection is not.
            client.close.notify_one();
            WriteError::Paused
        }
        _ if pauses.reverted.is_cancelled() => WriteError::Paused,
        _ if is_known => return Ok(()),
        _ => ProposeError::NotApplied.into(),
    };
    TICKET.with(|it| it.set(Some(ticket)));
    Err(error)
}

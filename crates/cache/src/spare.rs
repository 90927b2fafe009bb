//! A feed link that is opened before it is needed, so that changing feeders takes no handshake.

use std::convert::Infallible;

use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_protocol::{NodeAddress, ToFeeder};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::backoff;

/// Keeps an idle link to one node open. Dropping it closes the link.
pub(crate) struct Spare {
    pub(crate) node: NodeAddress,
    wanted: CancellationToken,
    task: AbortOnDropHandle<Option<Link>>,
}

impl Spare {
    pub(crate) fn open(dialer: Dialer, node: NodeAddress) -> Self {
        let wanted = CancellationToken::new();
        let task = tokio::spawn(keep_until_wanted(dialer, node.clone(), wanted.clone()));
        Self { node, wanted, task: AbortOnDropHandle::new(task) }
    }

    /// The link. If it is not open, this waits for one dial, which may be under way already.
    pub(crate) async fn take(self) -> Option<Link> {
        self.wanted.cancel();
        self.task.await.ok()?
    }
}

async fn keep_until_wanted(
    dialer: Dialer,
    node: NodeAddress,
    wanted: CancellationToken,
) -> Option<Link> {
    let mut failures = 0u32;
    loop {
        wanted.run_until_cancelled(backoff::pause(failures)).await;
        match dialer.dial(&node, Purpose::Feed).await {
            Ok(mut link) => {
                if wanted.run_until_cancelled(keep_alive(&mut link)).await.is_none() {
                    return Some(link);
                }
            }
            Err(_) if wanted.is_cancelled() => return None,
            Err(_) => {}
        }
        failures = failures.saturating_add(1);
    }
}

async fn keep_alive(link: &mut Link) -> Result<Infallible, LinkError> {
    loop {
        link.send(&ToFeeder::StandBy).await?;
        // The node sends nothing on a spare link, so whatever comes is its end.
        if timeout(ToFeeder::STAND_BY_EVERY, link.receive_frame()).await.is_ok() {
            return Err(LinkError::Closed);
        }
    }
}

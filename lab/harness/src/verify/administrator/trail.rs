//! The administrator follows the audit trail through every fault, and has it verified in the end.

use std::sync::Arc;

use futures_util::future::join_all;
use inforce_api::client::{Client, Error};
use inforce_checker::history::{Event, Trail};
use inforce_protocol::Position;
use tokio::time::{Instant, sleep};

use super::{Administrator, CLOSING_TIME, RETRY_BACKOFF};
use crate::verify::names;

/// Asking this many, round and round, reaches every node.
const MOST_NODES: usize = 5;

impl Administrator {
    pub(super) async fn watch(self: Arc<Self>) {
        while self.watch_one_node().await.is_err() {
            sleep(RETRY_BACKOFF).await;
        }
    }

    async fn watch_one_node(&self) -> Result<(), Error> {
        let mut watch = self.any_node().watch(Some(self.last_watched())).await?;
        loop {
            let entry = watch.next().await?;
            let request = entry.id.and_then(|id| names::request_number(&id));
            self.watched.lock().push((entry.position.0, request));
        }
    }

    fn last_watched(&self) -> Position {
        Position(self.watched.lock().last().map_or(0, |&(position, _)| position))
    }

    /// Gives the watch time to reach the last write, and the nodes time to fetch what they lost.
    pub(super) async fn close_trail(&self) {
        let end = Position(self.publisher.latest().told());
        let deadline = Instant::now() + CLOSING_TIME;
        while self.last_watched() < end && Instant::now() < deadline {
            sleep(RETRY_BACKOFF).await;
        }
        let client = self.client.lock().clone();
        let hashes =
            join_all((0..MOST_NODES).map(|node| hash(client.only(node), end, deadline))).await;
        self.event_log
            .record(&Event::Trail(Trail { watched: self.watched.lock().clone(), hashes }));
    }
}

async fn hash(node: Client, through: Position, deadline: Instant) -> Result<String, String> {
    loop {
        let fault = match node.verify_audit(Some(through)).await {
            Ok(copy) if copy.faults.is_empty() => return Ok(copy.hash),
            Ok(copy) => copy.faults.join("; "),
            Err(error) => error.to_string(),
        };
        if Instant::now() >= deadline {
            return Err(fault);
        }
        sleep(RETRY_BACKOFF).await;
    }
}

//! One cache's feed link: ranges go out from its own position on, and reports come back.

use std::time::Duration;

use inforce_link::{Frame, Link, LinkError, Receiver, Sender};
use inforce_protocol::node::Window;
use inforce_protocol::{FromFeeder, Incarnation, Mark, Position, Report, ToFeeder};
use tokio::time::timeout;

use super::{Feed, Frames};
use crate::Node;
use crate::leases::Leases;

/// A cache that is catching up gets this many ranges in one write.
const RANGES_A_WRITE: usize = 256;

/// A cache that takes nothing for this long asks again if it ever wakes.
const STALLED: Duration = Duration::from_secs(30);

/// Feeds the cache that has `applied` this much, until the link ends.
pub(crate) async fn serve_follower(
    node: Node,
    incarnation: Incarnation,
    applied: Mark,
    link: Link,
) -> Result<(), LinkError> {
    node.leases.report(Report::Applied(incarnation, applied));
    let (sender, receiver) = link.split();
    tokio::select! {
        ended = send_ranges(&node.feed, applied.position, sender) => ended,
        ended = hear_reports(&node.leases, incarnation, receiver) => ended,
    }
}

async fn send_ranges(feed: &Feed, mut sent: Position, mut link: Sender) -> Result<(), LinkError> {
    let mut window = feed.window.subscribe();
    let mut frames = Vec::new();
    loop {
        let Some(upto) = next_frames(&window.borrow_and_update(), sent, &mut frames) else {
            return link.send(&FromFeeder::Compacted).await;
        };
        if upto == sent {
            window.changed().await.map_err(|_| LinkError::Closed)?;
        } else {
            timeout(STALLED, link.send_frames(&frames))
                .await
                .map_err(|_| LinkError::TimedOut)??;
            sent = upto;
        }
    }
}

/// Replaces `frames` with those that follow `sent`, and returns the position that they lead to.
fn next_frames(
    window: &Window<Frames>,
    mut sent: Position,
    frames: &mut Vec<Frame>,
) -> Option<Position> {
    frames.clear();
    for (upto, range) in window.after(sent)?.take(RANGES_A_WRITE) {
        frames.extend_from_slice(range);
        sent = upto;
    }
    Some(sent)
}

async fn hear_reports(
    leases: &Leases,
    incarnation: Incarnation,
    mut link: Receiver,
) -> Result<(), LinkError> {
    while let ToFeeder::Applied(mark) = link.receive().await? {
        leases.report(Report::Applied(incarnation, mark));
    }
    Ok(())
}

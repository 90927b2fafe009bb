//! Makes writes wait for room in the [`WriteWindow`].

use std::sync::Arc;

use inforce_protocol::Position;
use inforce_protocol::policy::{FleetLag, WriteWindow};
use tokio::sync::{Mutex, watch};

use crate::clock;
use crate::feed::Feed;

/// Lets writes through in order of arrival, as fast as the fleet takes them.
#[derive(Default)]
pub(super) struct Throttle {
    window: watch::Sender<WriteWindow>,
}

/// A request's room in the window. Drop it once the log has decided.
pub(crate) struct Slot {
    window: watch::Sender<WriteWindow>,
    changes: usize,
    /// Where the request was committed, if it was. Its room is taken until the fleet gets there.
    pub(crate) position: Option<Position>,
}

impl Throttle {
    /// Keeps the window informed, for as long as the node runs.
    pub(super) async fn follow(
        self: Arc<Self>,
        mut lag: watch::Receiver<FleetLag>,
        feed: Arc<Feed>,
    ) {
        while lag.changed().await.is_ok() {
            let (lag, burst) = (*lag.borrow_and_update(), feed.is_in_burst());
            self.observe(lag, burst);
        }
    }

    pub(super) fn observe(&self, lag: FleetLag, burst: bool) {
        self.window.send_modify(|window| window.observe(clock::now(), lag, burst));
    }

    /// Waits in `line` until there is room for this many `changes`. An open window needs no slot, and nor
    /// do acts and an identity provider's requests about users, which count as no changes.
    pub(super) async fn enter(&self, changes: usize, line: &Mutex<()>) -> Option<Slot> {
        if changes == 0 || self.window.borrow().is_open() {
            return None;
        }
        let _first = line.lock().await;
        let mut updates = self.window.subscribe();
        while !self.window.send_if_modified(|window| window.admit(changes)) {
            updates.changed().await.expect("the throttle holds the sender");
        }
        Some(Slot { window: self.window.clone(), changes, position: None })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.window.send_modify(|window| window.decided(self.changes, self.position));
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn writes_enter_in_order_of_arrival_but_a_suspension_passes_them() {
        let throttle = Throttle::default();
        let line = Mutex::default();
        let lag = FleetLag { behind: Duration::from_secs(1), ..FleetLag::default() };
        throttle.window.send_modify(|window| window.observe(clock::now(), lag, false));
        let first = throttle.enter(60, &line).await;
        let (mut large, mut small) =
            (pin!(throttle.enter(60, &line)), pin!(throttle.enter(1, &line)));
        assert!(large.as_mut().now_or_never().is_none() && small.as_mut().now_or_never().is_none());
        assert!(throttle.enter(1, &Mutex::default()).now_or_never().is_some());
        drop(first);
        assert!(large.await.zip(small.await).is_some());
    }
}

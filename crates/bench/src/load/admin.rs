//! The administrator: sends changes, and announces each once it is acknowledged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use inforce_api::client::Client;
use inforce_api::{Grant, WriteRequest};
use inforce_protocol::Position;
use parking_lot::Mutex;

use crate::board::Toggle;
use crate::data::Data;
use crate::news::{Audience, News};

#[derive(Clone)]
pub(super) struct Admin {
    client: Client,
    audience: Arc<dyn Audience>,
    flights: Arc<Mutex<Flights>>,
}

/// A request that is ready to send, so that building it is no part of the wait.
pub(super) struct Draft {
    request: WriteRequest,
    toggles: Vec<Toggle>,
}

impl Draft {
    pub(super) fn new(data: &Data, toggles: Vec<Toggle>) -> Self {
        let changes = toggles.iter().map(|toggle| {
            let names = data.names(toggle.key);
            let grant = Grant::new(&names.subject, names.action, &names.resource);
            let grant = grant.expect("generated names are valid");
            if toggle.granted { grant.grant() } else { grant.revoke() }
        });
        Self { request: WriteRequest::new(changes.collect()), toggles }
    }

    pub(super) fn changes(&self) -> usize {
        self.request.changes.len()
    }

    /// For grants that the history assumes from the start.
    pub(super) fn unannounced(self) -> Self {
        Self { toggles: Vec::new(), ..self }
    }
}

impl Admin {
    pub(super) fn new(client: Client, audience: Arc<dyn Audience>) -> Self {
        Self { client, audience, flights: Arc::default() }
    }

    /// Another administrator, whose requests do not queue behind this one's.
    pub(super) fn colleague(&self, client: Client) -> Self {
        Self { client, ..self.clone() }
    }

    /// Returns when the change was acknowledged. A failure ends the run, since the truth would
    /// be unknown from then on.
    pub(super) async fn send(self, draft: Draft) -> Result<Instant> {
        let flight = self.flights.lock().depart();
        let reply = self.client.write(&draft.request).await.context("a change failed")?;
        let acknowledged = Instant::now();

        // Told under the lock, so that `settled` never overtakes a change that it covers.
        let mut flights = self.flights.lock();
        let settled = flights.land(flight, reply.position);
        let (toggles, position) = (draft.toggles, reply.position);
        self.audience.tell(News::InForce { toggles, position, settled })?;
        Ok(acknowledged)
    }
}

/// The requests under way. Each will land above what was acknowledged when it left.
#[derive(Default)]
struct Flights {
    acknowledged: Position,
    departures: u64,
    lands_above: BTreeMap<u64, Position>,
}

impl Flights {
    fn depart(&mut self) -> u64 {
        self.departures += 1;
        self.lands_above.insert(self.departures, self.acknowledged);
        self.departures
    }

    /// Returns the position up to which every change has now landed.
    fn land(&mut self, flight: u64, position: Position) -> Position {
        self.lands_above.remove(&flight);
        self.acknowledged = self.acknowledged.max(position);
        self.lands_above.values().next().copied().unwrap_or(self.acknowledged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_settled_that_a_slower_request_could_precede() {
        let mut flights = Flights::default();
        let (slow, quick) = (flights.depart(), flights.depart());
        assert_eq!(flights.land(quick, Position(2)), Position::ZERO);
        let later = flights.depart();
        assert_eq!(flights.land(slow, Position(1)), Position(2));
        assert_eq!(flights.land(later, Position(3)), Position(3));
    }
}

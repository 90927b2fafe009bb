//! The administrator: sends changes, and announces each once it is acknowledged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use inforce_api::client::Client;
use inforce_api::{Grant, Phases, WriteReply, WriteRequest};
use inforce_protocol::Position;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::bench::board::Toggle;
use crate::bench::data::Data;
use crate::bench::news::{Audience, News};
use crate::chance::random_range;

/// A change that takes longer than this, retries included, ends the run.
const TIMEOUT: Duration = Duration::from_secs(120);
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(super) struct Admin {
    client: Client,
    audience: Arc<dyn Audience>,
    flights: Arc<Mutex<Flights>>,
    /// Only with `--trace`, since reading a whole receipt takes the load longer.
    timed: Option<Arc<Mutex<BTreeMap<Position, Timed>>>>,
}

/// A receipt's phases, and the first that it says it waited for.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Timed {
    pub phases: Phases,
    pub server: Option<String>,
    pub relay: Option<String>,
}

/// A request that is ready to send, so that building it is no part of the wait.
pub(super) struct Draft {
    request: WriteRequest,
    toggles: Vec<Toggle>,
}

#[derive(Clone, Copy)]
pub(super) struct Acknowledged {
    pub at: Instant,
    pub position: Position,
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

    /// For grants that the history assumes from the start, or that nobody asks about.
    pub(super) fn unannounced(self) -> Self {
        Self { toggles: Vec::new(), ..self }
    }
}

impl Admin {
    pub(super) fn new(client: Client, audience: Arc<dyn Audience>, is_traced: bool) -> Self {
        Self { client, audience, flights: Arc::default(), timed: is_traced.then(Arc::default) }
    }

    /// What the receipts have said since the last call.
    pub(super) fn take_timed(&self) -> BTreeMap<Position, Timed> {
        self.timed.as_ref().map(|it| std::mem::take(&mut *it.lock())).unwrap_or_default()
    }

    async fn write(&self, request: &WriteRequest) -> Result<WriteReply> {
        let client = self.client.clone().with_timeout(TIMEOUT);
        let Some(timed) = &self.timed else { return Ok(client.write(request).await?) };
        let reply = client.write_with_receipt(request).await?;
        if let Some(timing) = reply.timing {
            let first = timing.waited_for.into_iter().next();
            let server = first.as_ref().and_then(|it| it.server).map(|it| it.to_string());
            let relay = first.map(|it| it.relay);
            timed
                .lock()
                .insert(reply.write.position, Timed { phases: timing.phases, server, relay });
        }
        Ok(reply.write)
    }

    /// Another administrator, whose requests do not queue behind this one's.
    pub(super) fn colleague(&self, client: Client) -> Self {
        Self { client, ..self.clone() }
    }

    /// Returns when the change was acknowledged. A failure ends the run, since the truth would
    /// be unknown from then on.
    pub(super) async fn send(self, draft: Draft) -> Result<Acknowledged> {
        let flight = self.flights.lock().depart();
        let reply = self.write(&draft.request).await.context("a change failed")?;
        let acknowledged = Acknowledged { at: Instant::now(), position: reply.position };
        self.announce(flight, draft, reply.position)?;
        Ok(acknowledged)
    }

    /// Like `send`, but returns how often the request was turned away.
    pub(super) async fn insist(&self, draft: Draft) -> Result<u64> {
        let flight = self.flights.lock().depart();
        let began = Instant::now();
        let mut turned_away = 0;
        while began.elapsed() < TIMEOUT {
            match self.client.write_once(random_range(0..=u16::MAX).into(), &draft.request).await {
                Ok(reply) => {
                    return self.announce(flight, draft, reply.position).map(|()| turned_away);
                }
                Err(error) if error.is_retryable() => turned_away += 1,
                Err(error) => return Err(error).context("a change failed"),
            }
            tokio::time::sleep(BETWEEN_ATTEMPTS).await;
        }
        bail!("a request was turned away for {TIMEOUT:?}")
    }

    fn announce(&self, flight: u64, draft: Draft, position: Position) -> Result<()> {
        // Told under the lock, so that `settled` never overtakes a change that it covers.
        let mut flights = self.flights.lock();
        let settled = flights.land(flight, position);
        self.audience.tell(News::InForce { toggles: draft.toggles, position, settled })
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
        let slow = flights.depart();
        let quick = flights.depart();
        assert_eq!(flights.land(quick, Position(2)), Position::ZERO);
        let later = flights.depart();
        assert_eq!(flights.land(slow, Position(1)), Position(2));
        assert_eq!(flights.land(later, Position(3)), Position(3));
    }
}

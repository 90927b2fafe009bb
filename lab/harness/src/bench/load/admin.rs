//! The administrator: sends changes, and announces each once it is acknowledged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use inforce_api::client::Client;
use inforce_api::{Grant, LeaseLengths, WriteRequest};
use inforce_protocol::Position;
use parking_lot::Mutex;

use crate::bench::board::Toggle;
use crate::bench::data::Data;
use crate::bench::news::{Audience, News};

/// A change that takes longer than this, retries included, ends the run.
const TIMEOUT: Duration = Duration::from_secs(120);
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(250);

/// What the administrator sends changes to.
pub(crate) trait Service: Send + Sync {
    fn write<'a>(&'a self, draft: &'a Draft) -> BoxFuture<'a, Result<Position>>;

    /// Makes one attempt. `None` means that it should be made again.
    fn offer<'a>(&'a self, draft: &'a Draft) -> BoxFuture<'a, Result<Option<Position>>> {
        self.write(draft).map_ok(Some).boxed()
    }

    /// The lengths of the leases that are running, if it says.
    fn leases(&self) -> BoxFuture<'_, Option<LeaseLengths>> {
        Box::pin(async { None })
    }
}

impl Service for Client {
    fn write<'a>(&'a self, draft: &'a Draft) -> BoxFuture<'a, Result<Position>> {
        let client = self.clone().with_timeout(TIMEOUT);
        Box::pin(async move { Ok(client.write(&draft.request).await?.position) })
    }

    fn offer<'a>(&'a self, draft: &'a Draft) -> BoxFuture<'a, Result<Option<Position>>> {
        Box::pin(async move {
            match self.write_once(rand::random::<u16>().into(), &draft.request).await {
                Ok(reply) => Ok(Some(reply.position)),
                Err(error) if error.is_retryable() => Ok(None),
                Err(error) => Err(error.into()),
            }
        })
    }

    fn leases(&self) -> BoxFuture<'_, Option<LeaseLengths>> {
        Box::pin(async { self.status().await.ok()?.leases })
    }
}

#[derive(Clone)]
pub(super) struct Admin {
    service: Arc<dyn Service>,
    audience: Arc<dyn Audience>,
    flights: Arc<Mutex<Flights>>,
}

/// A request that is ready to send, so that building it is no part of the wait.
pub(crate) struct Draft {
    pub request: WriteRequest,
    pub toggles: Vec<Toggle>,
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
    pub(super) fn new(service: Arc<dyn Service>, audience: Arc<dyn Audience>) -> Self {
        Self { service, audience, flights: Arc::default() }
    }

    /// Another administrator, whose requests do not queue behind this one's.
    pub(super) fn colleague(&self, service: Arc<dyn Service>) -> Self {
        Self { service, ..self.clone() }
    }

    /// Returns when the change was acknowledged. A failure ends the run, since the truth would
    /// be unknown from then on.
    pub(super) async fn send(self, draft: Draft) -> Result<Instant> {
        let flight = self.flights.lock().depart();
        let position = self.service.write(&draft).await.context("a change failed")?;
        let acknowledged = Instant::now();
        self.announce(flight, draft, position)?;
        Ok(acknowledged)
    }

    /// Like `send`, but returns how often the request was turned away.
    pub(super) async fn insist(&self, draft: Draft) -> Result<u64> {
        let (flight, began) = (self.flights.lock().depart(), Instant::now());
        let mut turned_away = 0;
        while began.elapsed() < TIMEOUT {
            if let Some(position) = self.service.offer(&draft).await.context("a change failed")? {
                return self.announce(flight, draft, position).map(|()| turned_away);
            }
            turned_away += 1;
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
        let (slow, quick) = (flights.depart(), flights.depart());
        assert_eq!(flights.land(quick, Position(2)), Position::ZERO);
        let later = flights.depart();
        assert_eq!(flights.land(slow, Position(1)), Position(2));
        assert_eq!(flights.land(later, Position(3)), Position(3));
    }
}

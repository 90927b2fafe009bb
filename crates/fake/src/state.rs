//! A node's ledger and a server's cache, with a function call in place of the log and the feed.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use inforce_api::{
    ChangesReply, HoldsReceipt, Problem, ProblemKind, Receipt, WriteReply, WriteRequest,
};
use inforce_index::{Delta, Writer};
use inforce_ledger::{Ledger, Outcome, Request};
use inforce_protocol::{Origin, Position, Token};

pub(crate) struct State {
    ledger: Ledger,
    pub(crate) cache: Writer,
    /// Random, so that one fake's token is no good at another.
    origin: Origin,
    /// How far this clock is ahead of the system's.
    ahead: Duration,
    /// A repeated request gets its first receipt.
    receipts: HashMap<Position, Receipt>,
}

impl State {
    pub(crate) fn new() -> Result<Self, Problem> {
        let origin = Origin(rand::random());
        let new_region = || Writer::in_process(origin);
        let ledger = Ledger::with_regions(new_region).map_err(out_of_room)?;
        let cache = new_region().map_err(out_of_room)?;
        Ok(Self { ledger, cache, origin, ahead: Duration::ZERO, receipts: HashMap::new() })
    }

    pub(crate) fn write(&mut self, write: &WriteRequest) -> Result<ChangesReply, Problem> {
        inforce_ledger::type_check(&write.changes)?;
        let unix_ms = self.expire()?;
        let request = Request::new(write, "fake");
        let safeguards = write.safeguards();
        let nobody = |_: &str| false;
        let objection = self.ledger.objection(&request.changes, &safeguards, nobody, nobody);
        let mut receipt = self.ledger.baseline(&request.changes).receipt(&request.changes, unix_ms);
        let next = self.ledger.position().next();
        self.ledger.tick(0, unix_ms);
        let (outcome, delta) = match objection {
            _ if write.dry_run => (self.ledger.dry_run(&request, objection), Delta::default()),
            Some(it) => (self.ledger.refuse(next, &request, it), Delta::default()),
            None => self.ledger.apply(next, unix_ms, &request).map_err(out_of_room)?,
        };
        self.feed(&delta)?;
        while self.ledger.needs_sweep() {
            let delta = self.ledger.sweep(self.ledger.position().next()).map_err(out_of_room)?;
            self.feed(&delta)?;
        }
        if outcome.must_wait() {
            return self.write(write);
        }
        outcome.accept(&request.changes)?;
        let mut position = if write.dry_run { self.ledger.position() } else { next };
        if let Outcome::Repeated { first } = outcome {
            position = first;
            receipt = self.receipts[&first].clone();
        } else if !write.dry_run {
            self.receipts.insert(position, receipt.clone());
        }
        let created = request.created(position).filter(|_| !write.dry_run);
        let holds = (!write.dry_run).then(HoldsReceipt::default);
        Ok(ChangesReply { created, holds, ..self.reply(position, receipt, write) })
    }

    pub(crate) fn advance(&mut self, by: Duration) -> Result<(), Problem> {
        self.ahead = self.ahead.saturating_add(by);
        self.expire().map(drop)
    }

    /// Revokes the grants that are due, and returns the Unix time in milliseconds.
    fn expire(&mut self) -> Result<u64, Problem> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_add(self.ahead);
        let unix_ms = now.as_millis().try_into().unwrap_or(u64::MAX);
        while self.ledger.next_expiry().is_some_and(|due| due <= unix_ms) {
            let next = self.ledger.position().next();
            let delta = self.ledger.expire(next, unix_ms).map_err(out_of_room)?;
            self.feed(&delta)?;
        }
        Ok(unix_ms)
    }

    fn feed(&mut self, delta: &Delta) -> Result<(), Problem> {
        // A pin waits for the ledger's own thread, which a forked child would otherwise wait for.
        drop(self.ledger.pin());
        self.cache.apply(&delta.encode(), self.ledger.position()).map_err(out_of_room)
    }

    fn reply(&self, position: Position, receipt: Receipt, request: &WriteRequest) -> ChangesReply {
        let token = Token { origin: self.origin, position };
        let write = WriteReply { position, token, waited_ms: 0, caches: 1, fenced: 0 };
        let reply = ChangesReply::with_receipt(write, receipt, request.lets_in());
        ChangesReply { dry_run: request.dry_run, ..reply }
    }
}

fn out_of_room(error: impl std::error::Error) -> Problem {
    Problem::unknown(ProblemKind::Internal, format!("a fake holds 64 MiB at most: {error}"))
}

//! What is tuned, as against what is proved: who gets a lease, for how long, and who feeds whom.
//!
//! No right answer depends on this module. A policy sees the grantor's records only by shared
//! reference, and never sees a floor or a vouch. The simulation shows it by running a random policy.

mod delay;
pub(crate) mod distance;
pub(crate) mod feeder;
mod flow;
pub(crate) mod length;
mod pacer;
mod pauses;
pub(crate) mod rescue;
pub(crate) mod rota;
mod suppression;
pub(crate) mod tuning;

use std::fmt::Debug;
use std::time::Duration;

pub use delay::{DelayMeter, Probe};
pub use flow::{Backlog, Flow, Step};
pub use length::FeedLoad;
pub use pacer::{LONGEST_ROUND, Pacer};
pub use pauses::PauseDetector;
pub use suppression::Suppression;

use crate::node::Record;
use crate::{CacheName, LeaseLength, LeaseRequest, Moment, Position, Report, Withheld};

/// A node's lease policy. The grantor asks it one question, and tells it what happens meanwhile.
pub trait Policy {
    /// What the policy remembers about one incarnation. The grantor keeps it beside the [`Record`].
    type Account: Debug + Default;

    /// Should the cache on `server` get a lease, and for how long? Every answer is safe.
    fn decide(
        &mut self,
        now: Moment,
        server: CacheName,
        request: &LeaseRequest,
        cache: Cache<'_, Self::Account>,
    ) -> Decision;

    /// The node has begun to apply the log up to `position`.
    fn on_entries(&mut self, _now: Moment, _position: Position) {}

    /// The node has finished applying the log up to `position`.
    fn on_applied(&mut self, _now: Moment, _position: Position) {}

    /// `report` has arrived. The cache's record does not reflect it yet.
    fn on_report(&mut self, _now: Moment, _report: Report, _cache: Cache<'_, Self::Account>) {}

    /// Shows the policy all caches, every [`SURVEY_EVERY`](crate::node::SURVEY_EVERY) unless there are thousands.
    fn on_survey(&mut self, _now: Moment, _caches: &mut [Cache<'_, Self::Account>]) {}

    /// Whether `status` should show the cache as suppressed.
    fn is_suppressed(&self, _now: Moment, _account: &Self::Account) -> bool {
        false
    }
}

/// One incarnation, as a policy may see it.
#[derive(Debug)]
pub struct Cache<'a, Account> {
    /// The facts, which the policy cannot change.
    pub record: &'a Record,
    /// The policy's own notes.
    pub account: &'a mut Account,
}

/// A policy's answer to a request for a lease.
#[derive(Clone, Copy, Debug)]
pub struct Decision {
    /// How long the lease is to last, or why there is none.
    pub length: Result<LeaseLength, Withheld>,
    /// How much sooner it is to end for a cache that still lacks what the node has applied by now.
    pub sooner_if_behind: Duration,
    /// See [`LeaseReply::warning`](crate::LeaseReply::warning).
    pub warning: bool,
}

//! Admission control for writes: bounds the changes that one node has in flight.
//!
//! A change holds its permit until it is in force, so when the fleet lags, the writers slow down
//! (back-pressure). That matters beyond memory: caches that fall 2 s behind have to refuse (N2).
//!
//! The log applies entries in order, so every revocation waits for all that is queued before it. The
//! leader paces long commands, and those that this module calls costly. The other short ones are
//! bounded here, by their changes in all. A quota bounds what one caller has waiting for either.

use std::sync::Arc;
use std::time::Duration;

use inforce_api::{Change, MAX_CHANGES, MAX_REQUEST_BYTES, Safeguard, WriteRequest};
use inforce_http::{Payer, Quotas};
use inforce_ledger::may_move_many;
use inforce_log::{Claim, Cost, SHORT_COMMAND_BYTES};
use inforce_rights::Actor;
use inforce_scim::{Kind, Operation};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::payer;

/// The changes that fit in a lane, with a small fleet. Two of the largest requests do not fill it.
const CAPACITY: usize = MAX_CHANGES * 5 / 2;

/// Every cache must be sent every change, so with this many caches a change weighs twice as much.
const CACHES_PER_DOUBLING: usize = 200;

/// A request costs about as much as this many changes, however few it holds.
const LEAST_WEIGHT: usize = 16;

/// A request weighs at least one change for each of these in its encoding.
const BYTES_PER_CHANGE: usize = MAX_REQUEST_BYTES / MAX_CHANGES;

/// Heavier requests share one lane whatever they do, or a suspension could smuggle an import in.
const SMALL_REQUEST: usize = 100;

/// How long a request may wait for a permit before it is refused.
const TIMEOUT: Duration = Duration::from_secs(5);

/// The changes that one caller with a quota may have waiting for the log, in each lane.
const QUOTA: usize = 1_000;

/// One caller's searches that may be waiting for the log, in each lane.
const SEARCHES_AT_ONCE: usize = 8;

/// The changes in short commands of one kind that may be in flight: about 50 ms of the log's time.
const BACKLOG: usize = 10_000;

/// What a request is for. Each purpose has a lane, and none waits behind another's backlog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A protective request that cannot wait even for a burst of revocations: a lock-out, or
    /// breaking the glass.
    Emergency,
    /// Any other protective request.
    Revocation,
    Ordinary,
}

/// What a request asks of admission control.
#[derive(Clone, Debug)]
pub(crate) struct Demand {
    pub(crate) purpose: Purpose,
    pub(crate) changes: usize,
    pub(crate) bytes: usize,
    /// The caller, if the request counts against their quota.
    pub(crate) limited: Option<Payer>,
    pub(crate) cost: Cost,
}

impl Demand {
    /// That of a `request` which takes this many `bytes`, by one who `may_change_all` or has a scope.
    pub(super) fn of_write(
        actor: &Actor,
        may_change_all: bool,
        request: &WriteRequest,
        bytes: usize,
    ) -> Self {
        let changes = || request.changes.iter();
        let locks_out = |it: &_| matches!(it, Change::Suspend { .. } | Change::RevokeAll { .. });
        let purpose = if !changes().all(Change::is_protective) {
            Purpose::Ordinary
        } else if changes().any(locks_out) {
            Purpose::Emergency
        } else {
            Purpose::Revocation
        };
        let is_guarded = request.safeguards().contains(&Safeguard::LiftsLockout);
        let cost_beyond_size = |change: &Change| match change {
            Change::SetParent { .. } if may_change_all => Some(Cost::Brief),
            // Judging a scope's new parent visits every resource under the one that moves.
            Change::SetParent { .. } => Some(Cost::OpenEnded),
            // So does judging a scope's new userset or link.
            Change::WriteTuple { user, .. } if !may_change_all && may_move_many(user.as_str()) => {
                Some(Cost::OpenEnded)
            }
            Change::WriteTuple { .. } if !may_change_all => Some(Cost::Brief),
            // The safeguard visits every group above whoever leaves one, or is offboarded beside a `resume`.
            Change::Leave { .. } | Change::Resume { .. } if is_guarded => Some(Cost::Search),
            Change::RevokeAll { .. } => Some(Cost::Brief),
            // A role loses the actions that it had.
            Change::DefineRole { .. } => Some(Cost::Brief),
            // A store's models are compiled or compared.
            Change::WriteModel { .. }
            | Change::RetireModel { .. }
            | Change::BindGroups { .. }
            | Change::Supply { .. }
            | Change::RollBackModel { .. }
            | Change::Unsupply { .. }
            | Change::DeleteStore { .. } => Some(Cost::OpenEnded),
            Change::Grant { .. }
            | Change::Revoke { .. }
            | Change::Suspend { .. }
            | Change::Resume { .. }
            | Change::Join { .. }
            | Change::Leave { .. }
            | Change::UnsetParent { .. }
            | Change::CreateStore { .. }
            | Change::WriteTuple { .. }
            | Change::DeleteTuple { .. } => None,
        };
        let cost = changes().filter_map(cost_beyond_size).max();
        let limited = (!may_change_all || cost.is_some()).then(|| payer(actor));
        let cost = match cost.unwrap_or(Cost::Usual) {
            // A long command is paced anyway, and is not to be logged twice.
            Cost::Brief if bytes > SHORT_COMMAND_BYTES => Cost::Search,
            cost => cost,
        };
        // A search is not held to its cost, and a long role costs more than one.
        let defines_role = changes().any(|it| matches!(it, Change::DefineRole { .. }));
        let cost = if cost == Cost::Search && defines_role { Cost::OpenEnded } else { cost };
        Self { purpose, changes: request.weight(), bytes, limited, cost }
    }

    /// That of an identity provider's `operation`, which takes this many `bytes`.
    pub(super) fn of_provision(actor: &Actor, operation: &Operation, bytes: usize) -> Self {
        let purpose = match operation.kind() {
            _ if !operation.is_protective() => Purpose::Ordinary,
            Kind::User => Purpose::Emergency,
            Kind::Group => Purpose::Revocation,
        };
        // A rename moves all that the name holds, and emptying a group visits every member.
        let is_open_ended = operation.kind() == Kind::Group || operation.may_rename_user();
        let cost = match operation {
            _ if is_open_ended => Cost::OpenEnded,
            Operation::Delete(_) => Cost::Brief,
            Operation::Create(..) | Operation::Revise(..) => Cost::Usual,
        };
        Self { purpose, changes: operation.members(), bytes, limited: Some(payer(actor)), cost }
    }

    /// What to tell the leader, if the request is costly.
    pub(super) fn claim(&self) -> Option<Claim> {
        let Payer::Caller(sender) = self.limited.as_ref()? else { return None };
        let is_lock_out = self.purpose == Purpose::Emergency;
        let claim = || Claim { cost: self.cost, sender: sender.to_string(), is_lock_out };
        (self.cost != Cost::Usual).then(claim)
    }
}

/// Leave to propose one request.
pub(crate) struct Permit {
    /// To hold until the request is in force.
    pub(crate) capacity: Vec<OwnedSemaphorePermit>,
    /// To hold until the log has applied the request.
    pub(crate) quota: Option<OwnedSemaphorePermit>,
}

/// Bounds the changes that are in flight.
#[derive(Default)]
pub(crate) struct Admission {
    usual: Lanes,
    /// What waits at one of the leader's gates must hold nothing that the rest needs.
    brief: Lanes,
    heavy: Lanes,
    /// For each purpose: that of its small requests, and that of its other short commands.
    backlogs: [[Backlog; 2]; 3],
}

#[derive(Default)]
struct Lanes {
    emergencies: Lane,
    revocations: Lane,
    small: Lane,
    large: Lane,
}

struct Backlog(Arc<Semaphore>);

impl Default for Backlog {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BACKLOG)))
    }
}

struct Lane {
    quotas: Quotas,
    capacity: Arc<Semaphore>,
}

impl Default for Lane {
    fn default() -> Self {
        let capacity = Arc::new(Semaphore::new(CAPACITY));
        Self { quotas: Quotas::new(QUOTA), capacity }
    }
}

impl Admission {
    /// Waits in line for a permit to send a request to this many `caches`. A request that would not
    /// fit at all goes alone.
    pub(crate) async fn acquire(&self, demand: &Demand, caches: usize) -> Option<Permit> {
        let size = demand.changes.max(demand.bytes / BYTES_PER_CHANGE);
        let is_short = demand.bytes <= SHORT_COMMAND_BYTES;
        let lanes = match demand.cost {
            Cost::Brief => &self.brief,
            Cost::Search | Cost::OpenEnded if is_short => &self.heavy,
            _ => &self.usual,
        };
        let lane = match demand.purpose {
            _ if size > SMALL_REQUEST => &lanes.large,
            Purpose::Emergency => &lanes.emergencies,
            Purpose::Revocation => &lanes.revocations,
            Purpose::Ordinary => &lanes.small,
        };
        let share = size.max(match demand.cost {
            Cost::Usual | Cost::Brief => LEAST_WEIGHT,
            Cost::Search => QUOTA / SEARCHES_AT_ONCE,
            Cost::OpenEnded => QUOTA,
        });
        let Backlog(backlog) =
            &self.backlogs[demand.purpose as usize][usize::from(size > SMALL_REQUEST)];
        let weight = (size + size * caches / CACHES_PER_DOUBLING).clamp(LEAST_WEIGHT, CAPACITY);
        let acquire = async {
            // The quota comes first, so that a caller's backlog takes no capacity from others.
            let quota = match &demand.limited {
                Some(caller) => Some(lane.quotas.acquire(caller.clone(), share).await),
                None => None,
            };
            let mut capacity = Vec::with_capacity(2);
            if is_short && demand.cost == Cost::Usual {
                let changes = size.clamp(1, BACKLOG) as u32;
                capacity.push(backlog.clone().acquire_many_owned(changes).await.ok()?);
            }
            capacity.push(lane.capacity.clone().acquire_many_owned(weight as u32).await.ok()?);
            Some(Permit { capacity, quota })
        };
        timeout(TIMEOUT, acquire).await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use inforce_scim::{Id, Revision};
    use serde_json::json;

    use super::*;

    fn demand(purpose: Purpose, changes: usize) -> Demand {
        Demand { purpose, changes, bytes: 40 * changes, limited: None, cost: Cost::Usual }
    }

    async fn fill(admission: &Admission, demand: &Demand, caches: usize) -> Vec<Permit> {
        let mut admitted = Vec::new();
        while let Some(permit) = admission.acquire(demand, caches).await {
            admitted.push(permit);
        }
        admitted
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_fleet_takes_fewer_bursts_at_once_and_small_writes_pass_them() {
        let admission = Admission::default();
        let bursts = async |caches| {
            let admitted = fill(&admission, &demand(Purpose::Ordinary, 20_000), caches).await;
            assert!(admission.acquire(&demand(Purpose::Ordinary, 1), caches).await.is_some());
            admitted.len()
        };
        assert_eq!(bursts(4).await, 30);
        assert_eq!(bursts(1_200).await, 4);
        assert!(admission.acquire(&demand(Purpose::Ordinary, MAX_CHANGES), 9_600).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_else_takes_the_reserve_of_protective_requests() {
        let admission = Admission::default();
        let mut held = Vec::new();
        let long = Demand { bytes: MAX_REQUEST_BYTES, ..demand(Purpose::Emergency, 1) };
        let purposes = [Purpose::Ordinary, Purpose::Revocation, Purpose::Emergency];
        for demand in [long].into_iter().chain(purposes.map(|it| demand(it, SMALL_REQUEST))) {
            held.push(fill(&admission, &demand, 0).await);
        }
        assert_eq!(Vec::from_iter(held.iter().map(Vec::len)), [2, 100, 100, 100]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_has_used_its_quota_holds_up_only_itself() {
        let admission = Admission::default();
        let acquire = async |client: &str, cost| {
            let limited = Some(Payer::Caller(client.into()));
            let demand = Demand { limited, cost, ..demand(Purpose::Ordinary, 1) };
            admission.acquire(&demand, 0).await
        };
        let moving = acquire("maria", Cost::OpenEnded).await.unwrap();
        assert!(acquire("maria", Cost::Search).await.is_none());
        assert!(acquire("otto", Cost::OpenEnded).await.is_some());
        drop(moving);
        assert!(
            acquire("maria", Cost::Search)
                .await
                .zip(acquire("maria", Cost::Search).await)
                .is_some()
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_short_commands_puts_few_changes_ahead_of_a_lock_out() {
        for changes in [1, SMALL_REQUEST, 450] {
            let admission = Admission::default();
            let flood = fill(&admission, &demand(Purpose::Ordinary, changes), 2).await;
            assert!(flood.len() * changes <= BACKLOG, "{} of {changes} changes", flood.len());
            for names in [1, 450] {
                assert!(admission.acquire(&demand(Purpose::Emergency, names), 2).await.is_some());
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn few_costly_requests_of_one_caller_wait_for_the_log_whatever_the_rights() {
        let actor = Actor::root();
        let write = |request| {
            let request: WriteRequest = serde_json::from_value(request).unwrap();
            Demand::of_write(&actor, true, &request, 100)
        };
        let leave = json!([{"op": "leave", "subject": "x", "group": "g"}]);
        let move_ward = json!([{"op": "set_parent", "resource": "ward", "parent": "wing"}]);
        let offboard = json!([{"op": "revoke_all", "subject": "x"}]);
        let patch = |path| {
            let patch = json!({"Operations": [{"op": "replace", "path": path, "value": "x"}]});
            let revision = Revision::of_patch(Kind::User, patch.as_object().unwrap()).unwrap();
            Demand::of_provision(&actor, &Operation::Revise(Id::random(Kind::User), revision), 100)
        };
        for (demand, at_once) in [
            (write(json!({"id": "1", "changes": leave})), 8),
            (write(json!({"id": "1", "changes": move_ward})), 62),
            (write(json!({"id": "1", "changes": offboard})), 62),
            (write(json!({"id": "1", "changes": leave, "waive": ["lifts_lockout"]})), BACKLOG),
            (patch("userName"), 1),
            (patch("displayName"), 62),
        ] {
            assert_eq!(fill(&Admission::default(), &demand, 2).await.len(), at_once, "{demand:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_scopes_usersets_and_links_wait_for_the_log_one_at_a_time() {
        for (user, may_change_all, at_once) in [
            ("unit:1", false, 1),
            ("user:ana#deputy", false, 1),
            ("user:ana", false, 62),
            ("unit:1", true, BACKLOG),
        ] {
            let tuple = json!({"op": "write_tuple", "store": "s", "user": user, "relation": "r", "object": "unit:0"});
            let request = serde_json::from_value(json!({"id": "1", "changes": [tuple]})).unwrap();
            let demand = Demand::of_write(&Actor::root(), may_change_all, &request, 100);
            assert_eq!(fill(&Admission::default(), &demand, 2).await.len(), at_once, "{user}");
        }
    }

    #[test]
    fn the_leader_is_told_of_each_request_that_may_cost_more_than_its_size_says() {
        let actor = Actor::root();
        let write = |may_change_all, change| {
            let request = json!({"id": "1", "changes": [change], "refuse": ["lifts_lockout"]});
            Demand::of_write(&actor, may_change_all, &serde_json::from_value(request).unwrap(), 100)
        };
        let user = Id::random(Kind::User);
        let patch = |value| {
            let patch = json!({"Operations": [{"op": "replace", "value": value}]});
            let revision = Revision::of_patch(Kind::User, patch.as_object().unwrap()).unwrap();
            Demand::of_provision(&actor, &Operation::Revise(user, revision), 100)
        };
        let tuple = json!({"op": "write_tuple", "store": "s", "user": "user:a", "relation": "r", "object": "unit:0"});
        let role = json!({"op": "define_role", "role": "r", "actions": ["a"]});
        let leave = json!({"op": "leave", "subject": "x", "group": "g"});
        for (demand, claim) in [
            (patch(json!({"userName": "x"})), Some((Cost::OpenEnded, false))),
            (patch(json!({"userName": "x", "active": false})), Some((Cost::OpenEnded, true))),
            (patch(json!({"active": false})), None),
            (
                Demand::of_provision(&actor, &Operation::Delete(user), 100),
                Some((Cost::Brief, true)),
            ),
            (write(true, json!({"op": "revoke_all", "subject": "x"})), Some((Cost::Brief, true))),
            (write(true, json!({"op": "suspend", "subject": "x"})), None),
            (write(true, leave), Some((Cost::Search, false))),
            (write(true, role), Some((Cost::Brief, false))),
            (write(false, tuple.clone()), Some((Cost::Brief, false))),
            (write(true, tuple), None),
        ] {
            assert_eq!(demand.claim().map(|it| (it.cost, it.is_lock_out)), claim, "{demand:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn costly_requests_that_wait_for_the_leader_keep_no_cheaper_lock_out_waiting() {
        let admission = Admission::default();
        let lock_out = |caller: usize, cost| {
            let limited = Some(Payer::Caller(caller.to_string().into()));
            Demand { limited, cost, ..demand(Purpose::Emergency, SMALL_REQUEST) }
        };
        let mut waiting = Vec::new();
        for (cost, cheaper) in [(Cost::Search, Cost::Brief), (Cost::Brief, Cost::Usual)] {
            for caller in 0..1_000 {
                waiting.extend(fill(&admission, &lock_out(caller, cost), 2).await);
            }
            assert!(admission.acquire(&lock_out(0, cheaper), 2).await.is_some(), "{cost:?}");
        }
    }
}

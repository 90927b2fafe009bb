//! The verdict: which rules were broken, and how much evidence there was for the rest.

use std::{collections::BTreeMap, fmt, time::Duration};

use crate::history::{Moment, Server};

/// How many breaches of one rule are spelled out.
const EXAMPLES: usize = 8;

/// What a history can break. `docs/testing.md` lists the promise behind each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// A write follows every write acknowledged before it was sent, at a position of its own.
    Order,
    /// Nothing is acknowledged without a majority.
    Majority,
    /// A check that starts after an acknowledgement reflects it, or is refused.
    Fresh,
    /// An answer is the one that the whole log up to its position gives.
    Prefix,
    /// No grant allows anything for over 1 s after its time, with a leader or without.
    Expiry,
    /// A question is an error exactly if it is outside its server's scope, as last acknowledged or later.
    Scope,
    /// A cache without leases refuses.
    Refuse,
    /// A well-formed call fails only in the documented, retryable ways.
    Retryable,
    /// Failing caches delay a write by one lease at most.
    Wait,
    /// A healthy server refuses nothing, and keeps no check waiting for long.
    Available,
    /// One handle's positions never go back.
    Monotonic,
    /// An answer is from no earlier than the token it was asked with.
    Token,
    /// Checks made in one call are answered at one position.
    Together,
    /// The same id gets the same reply, and with other changes a conflict.
    Once,
    /// A batch applies exactly if its precondition holds at its position, and its stores take it.
    Precondition,
    /// An export is every grant at one position, no older than the last acknowledgement.
    Export,
    /// What a node lists or explains is what a check at that position answers, and is fresh.
    Inquiry,
    /// The trail has each applied request once, in order, and is the same on every node.
    Trail,
    /// A hold ends with its permission, and a receipt counts as closed only what is.
    Holds,
    /// Nodes that can hear that their history was replaced acknowledge nothing.
    Retired,
    /// Writes go on without a minority, and everything comes back by itself.
    Progress,
    /// The run put the other rules to the test.
    Evidence,
}

/// What is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "`meaning` says what each one counts")]
pub enum Count {
    Answered,
    Allowed,
    JustChanged,
    Racing,
    Undecidable,
    ChangedInAnotherHistory,
    Unpreventable,
    UnderModel,
    ModelAllowed,
    Excluded,
    Intersected,
    Pinned,
    ByTuple,
    ByModel,
    ByRetirement,
    WithinScope,
    OutOfScope,
    WithToken,
    Together,
    LeftToNeighbours,
    ByNeighbour,
    Refused,
    RefusedLeaseless,
    RefusedStranded,
    RefusedInACutSite,
    RefusedOverdue,
    RefusedStarved,
    RefusedUnderModel,
    RefusedBesideOldNodes,
    OwedAnAnswer,
    OwedOnADetour,
    Due,
    Sent,
    SentLate,
    Acknowledged,
    Changes,
    Expiring,
    Resolved,
    ToStores,
    Abandoned,
    Repeated,
    Conflicts,
    PreconditionsHeld,
    PreconditionsFailed,
    Unfit,
    Exports,
    Inquiries,
    Watched,
    Sessions,
    SessionsNotCurrent,
    HoldsClosed,
    HoldsUnconfirmed,
    HoldsUnheard,
    SharedWhole,
    SharedInPart,
    WaitsTimed,
    WaitsTimedInSilence,
    WaitsTimedByShortLease,
    WaitsTimedBehindRelays,
    WaitsTimedBesideLarge,
}

impl Count {
    fn meaning(self) -> &'static str {
        match self {
            Self::Answered => "checks of grants answered",
            Self::Allowed => "  allowed",
            Self::JustChanged => "  whose answer the latest acknowledged write had just reversed",
            Self::Racing => "  reversed by a write that the asker had not yet been told of",
            Self::Undecidable => "  where either answer was right (an expiry or a write in doubt)",
            Self::ChangedInAnotherHistory => {
                "  that a replaced history or a rehearsal would answer otherwise"
            }
            Self::Unpreventable => {
                "  stale, before the server or the old nodes could know of the restore"
            }
            Self::UnderModel => "checks under a model that were answered, or rightly erred",
            Self::ModelAllowed => "  allowed",
            Self::Excluded => "  denied only for an exclusion",
            Self::Intersected => "  denied only for an intersection",
            Self::Pinned => "  answered under a pinned model",
            Self::ByTuple => "  just reversed by a change to tuples or users",
            Self::ByModel => "  just reversed by a new model, or the store's end",
            Self::ByRetirement => "  pinned to a model that had just been retired",
            Self::WithinScope => "checks that a scoped server answered",
            Self::OutOfScope => "checks that were outside their server's scope",
            Self::WithToken => "checks asked with a token",
            Self::Together => "checks asked many in one call",
            Self::LeftToNeighbours => "checks with neighbours to ask, on a server with no lease",
            Self::ByNeighbour => "  answered by a neighbour",
            Self::Refused => "checks refused",
            Self::RefusedLeaseless => "  as they had to be, for want of a lease",
            Self::RefusedStranded => "    behind one node, which was cut from the others",
            Self::RefusedInACutSite => "    in a site that was cut off",
            Self::RefusedOverdue => "  since the answer depended on an expiry that was overdue",
            Self::RefusedStarved => "  on a healthy server, excused by a stall of the machine",
            Self::RefusedUnderModel => "  under a model",
            Self::RefusedBesideOldNodes => {
                "  beside old nodes, by a server that had not heard the new ones"
            }
            Self::OwedAnAnswer => "checks that had no excuse to refuse",
            Self::OwedOnADetour => "  on a server whose site had lost all its relays",
            Self::Due => "writes that fell due at the rate asked for",
            Self::Sent => "  sent",
            Self::SentLate => "  sent over 100 ms late",
            Self::Acknowledged => "writes acknowledged",
            Self::Changes => "  changes in them",
            Self::Expiring => "  grants in them that expire",
            Self::Resolved => "  after an unknown outcome",
            Self::ToStores => "  to stores",
            Self::Abandoned => "writes given up after \"not applied\"",
            Self::Repeated => "old writes sent again",
            Self::Conflicts => "old ids sent with other changes",
            Self::PreconditionsHeld => "preconditions that held",
            Self::PreconditionsFailed => "preconditions that failed",
            Self::Unfit => "writes that their store or its model could not take",
            Self::Exports => "exports compared",
            Self::Inquiries => "lists and explanations compared",
            Self::Watched => "entries of the audit trail watched",
            Self::Sessions => "sessions under a hold",
            Self::SessionsNotCurrent => "  ended for want of a lease or an agent",
            Self::HoldsClosed => "holds that receipts counted as closed",
            Self::HoldsUnconfirmed => "holds that they counted as unconfirmed",
            Self::HoldsUnheard => "holds that they left open on a server that was not heard",
            Self::SharedWhole => "snapshots that an agent was made to load from another",
            Self::SharedInPart => "snapshots that a node had to finish for another agent",
            Self::WaitsTimed => "waits held against the bound",
            Self::WaitsTimedInSilence => "  while a cache was unreachable",
            Self::WaitsTimedBehindRelays => "  while a relay had failed, or its site was cut off",
            Self::WaitsTimedBesideLarge => "  of small writes, while a large request was under way",
            Self::WaitsTimedByShortLease => "    and its lease was known to be under 250 ms",
        }
    }
}

#[derive(Debug, Default)]
struct Breaches {
    count: u64,
    examples: Vec<String>,
}

/// The verdict on a history, or on a part of it.
#[derive(Debug, Default)]
pub struct Report {
    breaches: BTreeMap<Rule, Breaches>,
    counts: BTreeMap<Count, u64>,
    pub(crate) faults: BTreeMap<String, u64>,
    pub(crate) last_answers: BTreeMap<Server, Moment>,
    /// The longest timed wait, and how much of it the machine ran.
    pub(crate) longest_wait: Option<(Duration, Duration)>,
}

impl Report {
    /// The rules that were broken. A run passes if there is none.
    pub fn broken(&self) -> Vec<Rule> {
        self.breaches.keys().copied().collect()
    }

    /// One of the counts.
    pub fn count(&self, count: Count) -> u64 {
        self.counts.get(&count).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, count: Count, more: impl Into<u64>) {
        let more = more.into();
        if more > 0 {
            *self.counts.entry(count).or_default() += more;
        }
    }

    /// Notes a breach of the rule unless it `holds`.
    pub(crate) fn require(&mut self, rule: Rule, holds: bool, breach: impl FnOnce() -> String) {
        if !holds {
            let breaches = self.breaches.entry(rule).or_default();
            breaches.count += 1;
            if breaches.examples.len() < EXAMPLES {
                breaches.examples.push(breach());
            }
        }
    }

    pub(crate) fn absorb(&mut self, other: Self) {
        for (rule, theirs) in other.breaches {
            let ours = self.breaches.entry(rule).or_default();
            ours.count += theirs.count;
            // Two from each, so that one bad handle does not hide the others.
            ours.examples.extend(theirs.examples.into_iter().take(2));
            ours.examples.truncate(EXAMPLES);
        }
        other.counts.into_iter().for_each(|(count, more)| self.add(count, more));
        for (server, moment) in other.last_answers {
            let last = self.last_answers.entry(server).or_default();
            *last = moment.max(*last);
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (count, number) in &self.counts {
            writeln!(f, "{number:>12}  {}", count.meaning())?;
        }
        if let Some((wait, running)) = self.longest_wait {
            writeln!(f, "{wait:>12.0?}  the longest of them; the machine ran for {running:.0?}")?;
        }
        writeln!(f, "{:>12}  faults", self.faults.values().sum::<u64>())?;
        for (kind, number) in &self.faults {
            writeln!(f, "{number:>12}    {kind}")?;
        }
        for (rule, breaches) in &self.breaches {
            writeln!(f, "\nBROKEN: {rule:?}, {} times", breaches.count)?;
            breaches.examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        write!(f, "\n{}", if self.breaches.is_empty() { "passed" } else { "FAILED" })
    }
}

//! How long the leases were, on which the rules about time rest: fixed, or as they were granted.
//!
//! Each node's status is read again and again. A lease that was granted between two looks ends by
//! the time that the second one shows, so it is no longer than from the first look until then.
//! There are two tiers: a server needs a lease from any one relay, and a relay needs leases from a
//! majority of the nodes.

use std::{collections::BTreeMap, time::Duration};

use crate::history::{Event, Leases, Moment, Reach, Span, Stage};

/// No server's adaptive lease is longer, whatever a node says.
const LONGEST_OF_A_SERVER: Duration = Duration::from_millis(1_500);
/// No relay's is, whatever a node says, or leaves unsaid when it dies.
const LONGEST_OF_A_RELAY: Duration = Duration::from_secs(2);
/// A relay asks for what it grants, a renewal and twice its worst delay, and counts 88% of that (P3).
const MOST_THAT_A_RELAY_ADDS: Duration = Duration::from_millis(225);
/// A relay's lease goes on allowing for a slow line for this long.
const DISTANCE_IS_REMEMBERED: Duration = Duration::from_secs(5);
/// What a relay may have granted that no look has seen, since it died or was cut off first: the
/// default of `--longest-lease`, and one turn for which it held the request (T7).
const UNSEEN: Duration = Duration::from_millis(110);

/// The leases of one tier. Its holders are servers or relays, by their numbers.
#[derive(Default)]
pub(crate) struct Lengths<'a> {
    fixed: Option<Duration>,
    /// How many nodes must have seen a lease for it to count.
    quorum: usize,
    least: Duration,
    /// How long a lease may be that was granted while no node answered, if any can be.
    unwatched: Option<Duration>,
    /// For each node, in order.
    looks: Vec<Vec<Look<'a>>>,
}

struct Look<'a> {
    leases: &'a Leases,
    most_left_ms: Option<u16>,
    longest: Duration,
}

impl<'a> Lengths<'a> {
    pub(crate) fn of_servers(stage: &Stage, events: &'a [Event]) -> Self {
        let leases = events.iter().filter_map(|event| match event {
            Event::Leases(leases) => Some(leases),
            _ => None,
        });
        let looks = by_node(leases, LONGEST_OF_A_SERVER);
        Self {
            fixed: stage.lease,
            quorum: 1,
            least: UNSEEN,
            unwatched: Some(LONGEST_OF_A_SERVER),
            looks,
        }
    }

    /// One node that is frozen, and of whose leases nothing is known, excuses nothing.
    pub(crate) fn of_relays(stage: &Stage, events: &'a [Event]) -> Self {
        let leases = events.iter().filter_map(|event| match event {
            Event::RelayLeases(leases) => Some(leases),
            _ => None,
        });
        let mut looks = by_node(leases, LONGEST_OF_A_RELAY);
        for look in looks.iter_mut().flatten().filter(|look| look.leases.left_ms.is_none()) {
            look.longest = unsaid_of_a_relay(stage, events, look.leases.span);
        }
        Self {
            fixed: None,
            quorum: stage.nodes / 2 + 1,
            least: Duration::ZERO,
            unwatched: None,
            looks,
        }
    }

    /// The parts of `cut` in which these holders, or if there are none all, have no lease, if no
    /// request that they send then is granted.
    ///
    /// An earlier request may still be granted, but that lease counts from when it was sent (C2).
    pub(crate) fn lapsed(&self, holders: &[usize], cut: Span) -> Vec<Span> {
        if let Some(lease) = self.fixed {
            return vec![Span { from: cut.from + lease, ..cut }];
        }
        let mut looks: Vec<_> = (self.looks.iter().enumerate())
            .flat_map(|(node, looks)| bearing_on(looks, cut).iter().map(move |look| (node, look)))
            .collect();
        let start = Span { from: cut.from, to: cut.from };
        // Relays go on granting while every node is down, and nobody sees those leases.
        if let Some(longest) = self.unwatched
            && !looks.iter().any(|(_, look)| look.leases.span.contains(start))
        {
            return vec![Span { from: cut.from + longest, ..cut }];
        }
        looks.sort_by_key(|(_, look)| look.leases.span.from);
        let next_looks = looks.iter().skip(1).map(|(_, look)| look.leases.span.from);
        let mut ends = vec![Moment(0); self.looks.len()];
        let until_next = looks.iter().zip(next_looks.chain([cut.to])).map(|((node, look), to)| {
            let from = look.leases.span.from.max(cut.from + self.least);
            ends[*node] = ends[*node].max(look.end(holders, cut.from));
            Span { from: self.of_quorum(ends.clone()).max(from), to }
        });
        until_next.collect()
    }

    /// The longest lease that these holders, or if there are none any holder, had during `span`.
    pub(crate) fn longest(&self, holders: &[usize], span: Span) -> Duration {
        let of_node = |looks: &Vec<Look>| {
            let running =
                bearing_on(looks, span).iter().filter(|it| it.end(holders, span.to) > span.from);
            running.map(|look| look.length(holders)).max().unwrap_or_default()
        };
        let granted = || self.of_quorum(self.looks.iter().map(of_node).collect()).max(self.least);
        self.fixed.unwrap_or_else(granted)
    }

    fn of_quorum<T: Copy + Default + Ord>(&self, mut by_node: Vec<T>) -> T {
        by_node.sort_unstable_by(|one, other| other.cmp(one));
        by_node.get(self.quorum.saturating_sub(1)).copied().unwrap_or_default()
    }
}

/// The longest that a relay's lease can be which was granted in `span`, by a node that never said so.
/// A fixed lease of the servers bounds it, unless a line may have been slowed.
fn unsaid_of_a_relay(stage: &Stage, events: &[Event], span: Span) -> Duration {
    let lately = Span { from: span.from.less(DISTANCE_IS_REMEMBERED), ..span };
    let slows_a_line = |event: &Event| {
        matches!(event, Event::Fault(fault) if fault.span.meets(lately)
            && matches!(fault.reach, Reach::Hampered(_) | Reach::Minority))
    };
    let fixed = stage.lease.filter(|_| !events.iter().any(slows_a_line));
    let asked = fixed.map(|lease| (lease + MOST_THAT_A_RELAY_ADDS + 3 * stage.travel) * 100 / 88);
    asked.map_or(LONGEST_OF_A_RELAY, |asked| asked.min(LONGEST_OF_A_RELAY))
}

fn by_node<'a>(all: impl Iterator<Item = &'a Leases>, longest: Duration) -> Vec<Vec<Look<'a>>> {
    let mut nodes = BTreeMap::<_, Vec<_>>::new();
    for leases in all {
        let most_left_ms = leases.left_ms.iter().flatten().copied().max();
        nodes.entry(&leases.node).or_default().push(Look { leases, most_left_ms, longest });
    }
    let mut looks: Vec<_> = nodes.into_values().collect();
    looks.iter_mut().for_each(|looks| looks.sort_by_key(|look| look.leases.span.from));
    looks
}

/// The looks whose leases may have been running at some time in `span`.
fn bearing_on<'a, 'b>(looks: &'b [Look<'a>], span: Span) -> &'b [Look<'a>] {
    let later = &looks[looks.partition_point(|it| it.leases.span.to + it.longest < span.from)..];
    &later[..later.partition_point(|it| it.leases.span.from <= span.to)]
}

impl Look<'_> {
    fn left(&self, holders: &[usize]) -> Duration {
        let of_holders = |all: &Vec<u16>| holders.iter().map(|&holder| all[holder]).max();
        let left_ms = self.leases.left_ms.as_ref().and_then(of_holders).or(self.most_left_ms);
        left_ms.map_or(self.longest, |ms| Duration::from_millis(ms.into()).min(self.longest))
    }

    fn length(&self, holders: &[usize]) -> Duration {
        (self.leases.span.length() + self.left(holders)).min(self.longest)
    }

    /// When its leases have ended, if they were all asked for by `asked_by`.
    fn end(&self, holders: &[usize], asked_by: Moment) -> Moment {
        (self.leases.span.to + self.left(holders)).min(asked_by + self.length(holders))
    }
}

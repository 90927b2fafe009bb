//! How long the leases were, on which the rules about time rest: fixed, or as the nodes granted them.
//!
//! Each node's status is read again and again. A lease that was granted between two looks ends by
//! the time that the second one shows, so it is no longer than from the first look until then.

use std::{collections::BTreeMap, time::Duration};

use crate::history::{Event, Leases, Moment, Server, Span, Stage};

/// No adaptive lease is longer, whatever a node says, or leaves unsaid when it dies.
const LONGEST: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(crate) struct Lengths<'a> {
    fixed: Option<Duration>,
    majority: usize,
    /// For each node, in order.
    looks: Vec<Vec<Look<'a>>>,
}

struct Look<'a> {
    leases: &'a Leases,
    most_left_ms: Option<u16>,
}

impl<'a> Lengths<'a> {
    pub(crate) fn gather(stage: &Stage, events: &'a [Event]) -> Self {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        for event in events {
            let Event::Leases(leases) = event else { continue };
            let most_left_ms = leases.left_ms.iter().flatten().copied().max();
            nodes.entry(&leases.node).or_default().push(Look { leases, most_left_ms });
        }
        let mut looks: Vec<_> = nodes.into_values().collect();
        looks.iter_mut().for_each(|looks| looks.sort_by_key(|look| look.leases.span.from));
        Self { fixed: stage.lease, majority: stage.nodes / 2 + 1, looks }
    }

    /// The parts of `cut` in which a server has no lease, if no request that it sends then is granted.
    ///
    /// An earlier request may still be granted, but that lease counts from when it was sent (C2).
    pub(crate) fn lapsed(&self, server: Server, cut: Span) -> Vec<Span> {
        if let Some(lease) = self.fixed {
            return vec![Span { from: cut.from + lease, ..cut }];
        }
        let mut looks: Vec<_> = (self.looks.iter().enumerate())
            .flat_map(|(node, looks)| bearing_on(looks, cut).iter().map(move |look| (node, look)))
            .collect();
        looks.sort_by_key(|(_, look)| look.leases.span.from);
        let next_looks = looks.iter().skip(1).map(|(_, look)| look.leases.span.from);
        let mut ends = vec![Moment(0); self.looks.len()];
        let until_next = looks.iter().zip(next_looks.chain([cut.to])).map(|((node, look), to)| {
            let from = look.leases.span.from;
            ends[*node] = ends[*node].max(look.end(&[server], cut.from));
            Span { from: self.of_majority(ends.clone()).max(from).max(cut.from), to }
        });
        until_next.collect()
    }

    /// The longest lease that these servers, or if there are none any server, held during `span`.
    pub(crate) fn longest(&self, servers: &[Server], span: Span) -> Duration {
        let of_node = |looks: &Vec<Look>| {
            let running =
                bearing_on(looks, span).iter().filter(|it| it.end(servers, span.to) > span.from);
            running.map(|look| look.length(servers)).max().unwrap_or_default()
        };
        self.fixed.unwrap_or_else(|| self.of_majority(self.looks.iter().map(of_node).collect()))
    }

    /// A cache needs a majority's leases, and a write a majority's vouches. So one node that is
    /// frozen, and of whose leases nothing is known, excuses nothing.
    fn of_majority<T: Copy + Default + Ord>(&self, mut by_node: Vec<T>) -> T {
        by_node.sort_unstable_by(|one, other| other.cmp(one));
        by_node.get(self.majority.saturating_sub(1)).copied().unwrap_or_default()
    }
}

/// The looks whose leases may have been running at some time in `span`.
fn bearing_on<'a, 'b>(looks: &'b [Look<'a>], span: Span) -> &'b [Look<'a>] {
    let later = &looks[looks.partition_point(|it| it.leases.span.to + LONGEST < span.from)..];
    &later[..later.partition_point(|it| it.leases.span.from <= span.to)]
}

impl Look<'_> {
    fn left(&self, servers: &[Server]) -> Duration {
        let of_servers = |all: &Vec<u16>| servers.iter().map(|&server| all[server]).max();
        let left_ms = self.leases.left_ms.as_ref().and_then(of_servers).or(self.most_left_ms);
        left_ms.map_or(LONGEST, |ms| Duration::from_millis(ms.into()))
    }

    fn length(&self, servers: &[Server]) -> Duration {
        (self.leases.span.length() + self.left(servers)).min(LONGEST)
    }

    /// When its leases have ended, if they were all asked for by `asked_by`.
    fn end(&self, servers: &[Server], asked_by: Moment) -> Moment {
        let left = self.left(servers).min(LONGEST);
        (self.leases.span.to + left).min(asked_by + self.length(servers))
    }
}

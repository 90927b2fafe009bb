//! The preconditions of the rules about time: which faults were on, and whether the machine ran.
//!
//! A promise about time cannot hold while the machine gives a process no core. Slack would hide
//! real lateness along with that, so there is none. Stall monitors measure the stalls instead, and only
//! time that one of them lost is taken off the product's account.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    history::{Event, Fault, Moment, Reach, RelayFault, Server, Span, Stage, StallMonitor},
    leases::Lengths,
};

/// A server is healthy again this long after a fault on it has ended.
pub const RECOVERY_TIME: Duration = Duration::from_secs(5);
/// With a leader, an expiry commits within this time. With or without, the grant then allows nothing.
pub(crate) const EXPIRY_BOUND: Duration = Duration::from_secs(1);
/// With the checks' grace period, adaptive leases must ride out the stalls that this fixed one does.
const ADAPTIVE_SLACK: Duration = Duration::from_millis(500);
/// Shorter stalls count all the same, but are too many to list.
const NOTABLE_STALL: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(crate) struct Conditions<'a> {
    pub(crate) stage: Option<&'a Stage>,
    pub(crate) faults: Vec<&'a Fault>,
    pub(crate) leases: Lengths<'a>,
    pub(crate) relay_leases: Lengths<'a>,
    /// When servers could reach only a node that was isolated.
    stranded: Vec<(&'a [Server], Span)>,
    stalls: BTreeMap<StallMonitor, Spans>,
    node_trouble: Spans,
    /// When a core stalled for so much of a lease that a healthy cache may have lost its own.
    pub(crate) starved: Spans,
}

impl<'a> Conditions<'a> {
    pub(crate) fn gather(events: &'a [Event]) -> Self {
        let mut this = Self::default();
        let mut stalls = BTreeMap::<_, Vec<_>>::new();
        for event in events {
            match event {
                Event::Staged(stage) => this.stage = Some(stage),
                Event::Fault(fault) => this.faults.push(fault),
                Event::Stall(bystander, span) => stalls.entry(*bystander).or_default().push(*span),
                Event::OneNodeLeft(servers, node, span) => {
                    let spans = isolation(events, node).overlaps(*span);
                    this.stranded.extend(spans.into_iter().map(|span| (&servers[..], span)));
                }
                _ => {}
            }
        }
        this.stalls = stalls.into_iter().map(|(who, spans)| (who, Spans::of(spans))).collect();
        this.node_trouble = this
            .during(|reach| matches!(reach, Reach::Minority | Reach::Leaderless | Reach::Outage));
        if let Some(stage) = this.stage {
            this.starved = this.starvation(stage.lease.unwrap_or(ADAPTIVE_SLACK));
            this.leases = Lengths::of_servers(stage, events);
            this.relay_leases = Lengths::of_relays(stage, events);
        }
        this
    }

    pub(crate) fn during(&self, wanted: impl Fn(&Reach) -> bool) -> Spans {
        Spans::of(self.faults.iter().filter(|fault| wanted(&fault.reach)).map(|fault| fault.span))
    }

    /// When a server has leave to refuse.
    pub(crate) fn unhealthy(&self, server: Server) -> Spans {
        self.until_recovered(|reach| match reach {
            Reach::Silenced(servers)
            | Reach::Relayed(servers)
            | Reach::Hampered(servers)
            | Reach::Relays(RelayFault { cut_off: servers, .. }) => servers.contains(&server),
            reach => *reach == Reach::Outage,
        })
    }

    /// When a server's agent was away for a restart, until it had caught up.
    pub(crate) fn restarting(&self, server: Server) -> Spans {
        self.until_recovered(|reach| *reach == Reach::Restarted(server))
    }

    /// When a server may have to do without the relays of its site.
    pub(crate) fn detoured(&self, server: Server) -> Spans {
        self.until_recovered(
            |reach| matches!(reach, Reach::Relays(fault) if fault.detoured.contains(&server)),
        )
    }

    /// When a site's server may have lost its idle links to the nodes, and not yet replaced them.
    pub(crate) fn unlinked(&self, server: Server) -> Spans {
        let nodes = self.until_recovered(|it| matches!(it, Reach::Minority | Reach::Leaderless));
        let troubles = [nodes.0, self.unhealthy(server).0, self.starved.0.clone()];
        Spans::of(troubles.concat().into_iter().map(|it| Span { to: it.to + RECOVERY_TIME, ..it }))
    }

    fn until_recovered(&self, wanted: impl Fn(&Reach) -> bool) -> Spans {
        let hit = self.faults.iter().filter(|fault| wanted(&fault.reach));
        Spans::of(hit.map(|fault| Span { to: fault.span.to + RECOVERY_TIME, ..fault.span }))
    }

    /// When every lease that a server ever got has run out. If it still reaches a relay, that is
    /// when the relay's own have, since a relay grants only what it holds (T1).
    pub(crate) fn leaseless(&self, server: Server) -> Spans {
        let lapses = self.faults.iter().flat_map(|fault| match &fault.reach {
            Reach::Silenced(servers) if servers.contains(&server) => {
                self.leases.lapsed(&[server], fault.held)
            }
            Reach::Relays(RelayFault { relays, cut_off, .. }) if cut_off.contains(&server) => {
                self.relay_leases.lapsed(relays, fault.held)
            }
            Reach::Outage => self.relay_leases.lapsed(&[], fault.held),
            _ => Vec::new(),
        });
        let stranded = self.stranded(server).0.into_iter();
        Spans::of(lapses.chain(stranded.flat_map(|cut| self.relay_leases.lapsed(&[], cut))))
    }

    /// When a server was cut off together with its site.
    pub(crate) fn in_a_cut_site(&self, server: Server) -> Spans {
        self.during(|reach| matches!(reach, Reach::Relays(it) if it.cut_off.contains(&server)))
    }

    /// When a server could reach only a node that was isolated.
    pub(crate) fn stranded(&self, server: Server) -> Spans {
        Spans::of(self.stranded.iter().filter(|it| it.0.contains(&server)).map(|it| it.1))
    }

    /// Whether a fault on workers was lifted in `span`, as in every round that it had frozen.
    pub(crate) fn thaws_workers(&self, span: Span) -> bool {
        let mut faults = self.faults.iter().filter(|fault| fault.reach == Reach::Workers);
        faults.any(|fault| (span.from..=span.to).contains(&fault.held.to))
    }

    pub(crate) fn nodes_are_well(&self, span: Span) -> bool {
        self.node_trouble.meeting(span).is_empty()
    }

    /// The part of a span in which the machine ran: less what its worst core and its disk lost.
    pub(crate) fn running_time(&self, span: Span) -> Duration {
        let disk = self.stalls.get(&StallMonitor::Disk).map(|stalls| stalls.within(span));
        let core = self.cores().map(|stalls| stalls.within(span)).max();
        span.length().saturating_sub(disk.unwrap_or_default() + core.unwrap_or_default())
    }

    /// The moment by which an expiry that was due at another must have committed.
    pub(crate) fn expired_by(&self, due: Moment) -> Option<Moment> {
        const STEP: Duration = Duration::from_millis(10);
        self.stage?;
        let mut span = Span { from: due, to: due + EXPIRY_BOUND };
        loop {
            match self.node_trouble.meeting(span).last() {
                Some(trouble) => span = Span { from: trouble.to + STEP, to: trouble.to + STEP },
                None if self.running_time(span) >= EXPIRY_BOUND => return Some(span.to),
                None => span.to = span.to + STEP,
            }
        }
    }

    pub(crate) fn describe(&self, span: Span) -> Vec<String> {
        let faults = self.faults.iter().filter(|fault| fault.span.meets(span));
        let faults =
            faults.map(|it| (it.span, format!("{}: {:?}, held {}", it.kind, it.reach, it.held)));
        let stalls = self.stalls.iter().flat_map(|(who, stalls)| {
            let long = stalls.meeting(span).iter().filter(|it| it.length() >= NOTABLE_STALL);
            long.map(move |&stall| (stall, format!("{who:?} stalled")))
        });
        let mut all: Vec<_> = faults.chain(stalls).collect();
        all.sort_by_key(|(span, _)| span.from);
        all.into_iter().map(|(span, what)| format!("{span}  {what}")).collect()
    }

    fn cores(&self) -> impl Iterator<Item = &Spans> {
        self.stalls.iter().filter(|(who, _)| **who != StallMonitor::Disk).map(|(_, stalls)| stalls)
    }

    /// A slow disk is no excuse here: leases are promised never to queue behind a sync.
    fn starvation(&self, lease: Duration) -> Spans {
        Spans::of(self.cores().flat_map(|stalls| {
            stalls.0.iter().filter_map(move |stall| {
                let last_lease = Span { from: stall.to.less(lease), to: stall.to };
                let excused = Span { from: stall.from, to: stall.to + RECOVERY_TIME };
                (stalls.within(last_lease) >= lease / 4).then_some(excused)
            })
        }))
    }
}

fn isolation(events: &[Event], node: &str) -> Spans {
    Spans::of(events.iter().filter_map(|event| match event {
        Event::Isolated(isolated, span) if isolated == node => Some(*span),
        _ => None,
    }))
}

/// Spans in order, none touching another.
#[derive(Default)]
pub(crate) struct Spans(Vec<Span>);

impl Spans {
    pub(crate) fn of(spans: impl IntoIterator<Item = Span>) -> Self {
        let mut spans: Vec<_> = spans.into_iter().filter(|span| span.from <= span.to).collect();
        spans.sort_unstable_by_key(|span| span.from);
        spans.dedup_by(|next, kept| {
            let joined = next.meets(*kept);
            if joined {
                kept.to = kept.to.max(next.to);
            }
            joined
        });
        Self(spans)
    }

    pub(crate) fn meeting(&self, span: Span) -> &[Span] {
        let later = &self.0[self.0.partition_point(|it| it.to < span.from)..];
        &later[..later.partition_point(|it| it.from <= span.to)]
    }

    pub(crate) fn cover(&self, span: Span) -> bool {
        self.meeting(span).iter().any(|it| it.contains(span))
    }

    fn overlaps(&self, span: Span) -> Vec<Span> {
        let clip = |it: &Span| Span { from: it.from.max(span.from), to: it.to.min(span.to) };
        self.meeting(span).iter().map(clip).collect()
    }

    fn within(&self, span: Span) -> Duration {
        self.meeting(span).iter().map(|it| it.shared_with(span)).sum()
    }
}

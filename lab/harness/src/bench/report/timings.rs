//! With `--trace`: where the time of a write went, by its receipt.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use inforce_api::Phases;
use serde::Serialize;

use super::figures::Spread;
use crate::bench::load::{Timed, Wait, Writes};

const MOST_NAMED: usize = 3;

#[derive(Debug, Serialize)]
pub(super) struct Timings {
    all: Group,
    slowest_percent: Group,
}

#[derive(Debug, Serialize)]
struct Group {
    /// The receipts' phases in order, and then the rest of the wait, which no node saw.
    phases_ms: Vec<Spread>,
    /// The shares of the writes whose first name is a server's, and a relay's.
    server_percent: f64,
    relay_percent: f64,
    /// Those that are most often named first, with their shares.
    named_percent: Vec<(String, f64)>,
}

impl Timings {
    /// `None` if no receipt had any.
    pub(super) fn of(writes: &Writes) -> Option<Self> {
        let timed = |wait: &Wait| Some((wait.took, writes.timed.get(&wait.position)?));
        let mut all = Vec::from_iter(writes.waits.iter().filter_map(timed));
        all.sort_by_key(|&(took, _)| took);
        (!all.is_empty()).then(|| Self {
            all: Group::of(&all),
            slowest_percent: Group::of(&all[all.len() * 99 / 100..]),
        })
    }
}

impl Group {
    fn of(writes: &[(Duration, &Timed)]) -> Self {
        let phase = |nth: usize| {
            let of = |&(took, timed): &(Duration, &Timed)| match timed.phases.named().get(nth) {
                Some(&(_, us)) => Duration::from_micros(us),
                None => took.saturating_sub(Duration::from_micros(timed.phases.total_us())),
            };
            Spread::of_samples(writes.iter().map(of).collect())
        };
        let percent = |count: usize| 100.0 * count as f64 / writes.len() as f64;
        let mut counts = BTreeMap::<_, usize>::new();
        for name in writes.iter().filter_map(|(_, it)| it.server.as_ref().or(it.relay.as_ref())) {
            *counts.entry(name).or_default() += 1;
        }
        let named: usize = counts.values().sum();
        let servers = writes.iter().filter(|(_, it)| it.server.is_some()).count();
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|&(_, count)| Reverse(count));
        counts.truncate(MOST_NAMED);
        Self {
            phases_ms: (0..=Phases::default().named().len()).map(phase).collect(),
            server_percent: percent(servers),
            relay_percent: percent(named - servers),
            named_percent: counts
                .into_iter()
                .map(|(name, it)| (name.clone(), percent(it)))
                .collect(),
        }
    }
}

impl Display for Timings {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let phases = Phases::default().named().map(|(name, _)| name).join("/");
        writeln!(f, "  receipts median ms of {phases}/outside the node")?;
        writeln!(f, "  receipts all writes: {}", self.all)?;
        writeln!(f, "  receipts the slowest 1%: {}", self.slowest_percent)
    }
}

impl Display for Group {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { phases_ms, server_percent, relay_percent, named_percent } = self;
        let phases = Vec::from_iter(phases_ms.iter().map(|it| format!("{:.1}", it.p50))).join("/");
        write!(f, "{phases}; {server_percent:.0}% name a server, {relay_percent:.0}% a relay")?;
        named_percent.iter().try_for_each(|(name, share)| write!(f, ", {name} {share:.0}%"))
    }
}

#[cfg(test)]
mod tests {
    use inforce_protocol::Position;

    use super::*;

    #[test]
    fn the_slowest_writes_have_phases_and_names_of_their_own() {
        let mut writes = Writes::default();
        for nth in 0..100 {
            let position = Position(nth);
            let servers_us = if nth == 7 { 80_000 } else { 3_000 };
            let phases = Phases { queue_us: 1_000, servers_us, ..Phases::default() };
            let server = (nth == 7).then(|| "server-2".to_owned());
            let took = Duration::from_micros(servers_us + 3_000);
            writes.waits.push(Wait { due: Duration::ZERO, took, position });
            writes.timed.insert(position, Timed { phases, server, relay: None });
        }
        let Timings { all, slowest_percent } = Timings::of(&writes).unwrap();
        assert!(all.to_string().starts_with("1.0/0.0/3.0/0.0/0.0/2.0; 1% name a server"), "{all}");
        let expected = "1.0/0.0/80.0/0.0/0.0/2.0; 100% name a server, 0% a relay, server-2 100%";
        assert_eq!(slowest_percent.to_string(), expected);
    }
}

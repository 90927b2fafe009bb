//! The Rust tests that need more or less than one core, or take so long that they must start early.

use crate::schedule::Kind;
use crate::shell::IDLY;

/// Its overload has 256 busy threads, which no weight can make room for. They yield to other tests,
/// and so its 5 million changes get only the cores that its weight keeps free.
const FLOOD: &str = "harness/cluster bench::it_plays_scenarios";

/// The tests that only compute, by a simulated clock or by none, and how many threads each has. They
/// are [fillers](Kind::Filler).
const FILLERS: &[(&str, usize)] = &[
    ("sim/", 1),
    ("sim/seeds ", 8),
    ("oracle/seeds ", 4),
    ("models/", 1),
    ("index/inforce_index interleavings::", 1),
    ("protocol/protocol ", 1),
];

/// The start of a test's name as `target/logs/times.tsv` gives it, and its weight in
/// [places](crate::schedule). The longest match counts, and tests start in this order.
///
/// A test that computes takes two places for each thread. One with leases takes about twice its CPU
/// time divided by its wall time, since its load comes in bursts.
const LISTED: &[(&str, usize)] = &[
    ("cli/cluster deployment::", 2),
    ("cli/cluster outside::proxies::", 1),
    ("cli/cluster outside::", 2),
    ("cli/cluster sessions::guard::outside::", 3),
    ("cli/cluster monitoring::", 2),
    ("cli/cluster guests::", 3),
    // They are held to CPU time, which a busy thread on the same core doubles.
    ("fuzz/", 4),
    ("condition/conditions ", 2),
    ("ledger/ledger histories::", 2),
    ("worker/worker stress::", 8),
    ("cli/cluster adaptive_leases::", 3),
    ("cli/cluster agents::", 3),
    ("cli/cluster budgets::", 3),
    ("cli/cluster limits::", 3),
    ("cli/cluster strangers::", 3),
    ("cli/cluster upgrades::", 3),
    ("cli/cluster backups::", 2),
    ("cli/cluster roster::", 2),
    ("cli/cluster sync::", 2),
    ("cli/cluster disks::histories::", 1),
    ("cli/cluster foundings::", 1),
    ("harness/cluster ", 3),
    ("cli/cluster archives::", 1),
    ("cli/cluster undoing::", 1),
    ("cli/cluster ", 1),
    ("log/cluster ", 1),
    (FLOOD, 48),
];

/// The rank of all other tests, which are quick.
pub(crate) const UNLISTED: usize = usize::MAX;

/// A test's kind and weight. Rank 0 is for the stages that run as one job, which are longer still.
pub(crate) fn of(test: &str) -> (Kind, usize) {
    if let Some(row) = row_of(test, FILLERS) {
        return (Kind::Filler, FILLERS[row].1);
    }
    let (rank, weight) = row_of(test, LISTED).map_or((UNLISTED, 2), |it| (it + 1, LISTED[it].1));
    (Kind::Test { rank }, weight)
}

fn row_of(test: &str, table: &[(&str, usize)]) -> Option<usize> {
    let matches = (0..table.len()).filter(|&row| test.starts_with(table[row].0));
    matches.max_by_key(|&row| table[row].0.len())
}

/// What to put before a test's command, so that its threads delay no other test.
pub(crate) fn priority(test: &str) -> &'static str {
    match of(test).0 {
        Kind::Filler => IDLY,
        _ if test.starts_with(FLOOD) => "nice ",
        _ => "",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_match_counts_wherever_it_is_listed() {
        assert_eq!(of(FLOOD), (Kind::Test { rank: LISTED.len() }, 48));
        assert_eq!(of("harness/cluster bench::any").1, 3);
        assert_eq!(of("cli/cluster outside::proxies::any").1, 1);
        assert_eq!(of("sim/seeds any"), (Kind::Filler, 8));
    }
}

//! The Rust tests that need more than one core, or take so long that they must start early.

/// Its overload has 256 busy threads, which no weight can make room for. They yield to other tests,
/// and so its 5 million changes get only the cores that its weight keeps free.
const FLOOD: &str = "harness/cluster bench::it_plays_scenarios";

/// The start of a test's name as `target/logs/times.tsv` gives it, and its weight in cores.
/// The longest match counts, and tests start in this order.
///
/// A test that only computes weighs as much as it has threads. One with leases weighs about twice
/// its CPU time divided by its wall time, since its load comes in bursts.
const LISTED: &[(&str, usize)] = &[
    ("cli/cluster deployment::", 2),
    ("cli/cluster outside::proxies::", 1),
    ("cli/cluster outside::", 2),
    ("cli/cluster sessions::guard::outside::", 3),
    ("cli/cluster monitoring::", 2),
    ("cli/cluster guests::", 3),
    ("oracle/seeds ", 4),
    ("sim/seeds ", 8),
    ("sim/command ", 3),
    // They are held to CPU time, which a busy thread on the same core doubles.
    ("fuzz/", 2),
    ("models/", 1),
    ("condition/conditions ", 1),
    ("index/inforce_index interleavings::", 1),
    ("ledger/ledger histories::", 1),
    ("worker/worker stress::", 4),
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
    (FLOOD, 24),
];

/// The rank of all other tests, which are quick.
pub(crate) const UNLISTED: usize = usize::MAX;

/// A test's rank and weight. Rank 0 is for the stages that run as one job, which are longer still.
pub(crate) fn of(test: &str) -> (usize, usize) {
    let matches = (0..LISTED.len()).filter(|&place| test.starts_with(LISTED[place].0));
    let place = matches.max_by_key(|&place| LISTED[place].0.len());
    place.map_or((UNLISTED, 1), |place| (place + 1, LISTED[place].1))
}

/// What to put before a test's command, so that a flood of its threads delays no other test.
pub(crate) fn priority(test: &str) -> &'static str {
    if test.starts_with(FLOOD) { "nice " } else { "" }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_match_counts_wherever_it_is_listed() {
        assert_eq!(of(FLOOD), (LISTED.len(), 24));
        assert_eq!(of("harness/cluster bench::any").1, 3);
        assert_eq!(of("cli/cluster outside::proxies::any").1, 1);
    }
}

//! A near cache whose line fails, in one direction or for a moment.

use std::time::Duration;

use inforce_protocol::{GRACE_PERIOD, LeaseLength};

use crate::line::{Line, STEP};
use crate::relayed::ms;

/// An adaptive cache that holds 100 ms asks for 200 ms when its feed is late. A write that the nodes
/// apply after the cut waits no longer for a cache without peers than for one with them.
#[test]
fn a_deaf_cache_delays_a_write_by_the_lease_that_it_was_granted_whenever_the_write_comes() {
    let leases = [(None, 200), (Some(100), 100), (Some(500), 500), (Some(2_000), 2_000)];
    for ((fixed, granted), has_peers) in leases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for (phase, pause) in
            [0, 15, 40, 65].into_iter().flat_map(|it| [(it, 0), (it, 30), (it, 90)])
        {
            let lease = fixed.map(|it| LeaseLength::clamped(ms(it)));
            let mut line = Line::settled(lease, 10, has_peers);
            line.run(ms(phase));
            line.is_deaf = true;
            line.run(ms(pause));
            line.write();
            line.run(ms(granted) + 2 * STEP);
            let case = format!("{lease:?}, peers: {has_peers}, phase {phase}, pause {pause}");
            assert_eq!(line.stage.in_force().0, 2, "{case}");
        }
    }
}

/// Promise 5 speaks of the server's last lease, which is also the one that `status` shows.
#[test]
fn a_cache_that_is_cut_off_after_a_burst_delays_a_write_by_no_more_than_its_last_lease() {
    for after_burst in [50, 200, 350, 600] {
        let mut line = Line::settled(None, 10, false);
        line.load.burst = true;
        line.run(ms(100));
        line.load.burst = false;
        line.run(ms(after_burst));
        line.stalled_until = line.stage.now + ms(10_000);
        let now = line.stage.now;
        let last = line.stage.nodes[0].caches(now).next().unwrap().lease;
        line.write();
        line.run(last + STEP);
        assert_eq!(line.stage.in_force().0, 2, "{after_burst} ms after it, with {last:?}");
        assert!(last <= ms(520 - after_burst.min(420)), "the lease is still {last:?}");
    }
}

/// A packet that is lost twice, for which TCP waits 210 ms and then 420 ms.
const TWO_TIMEOUTS: Duration = ms(630);

/// The longest lapse of a near cache whose links `stall` so many times, once in `every` span.
fn lapse_after(stalls: usize, stall: Duration, every: Duration) -> Duration {
    let mut line = Line::settled(None, 10, true);
    let mut longest = Duration::ZERO;
    for _ in 0..stalls {
        line.stalled_until = line.stage.now + stall;
        line.write();
        longest = longest.max(line.run(every));
    }
    longest.max(line.run(ms(10_000)))
}

#[test]
fn a_server_that_meets_a_few_tcp_timeouts_refuses_nothing() {
    for (stalls, every) in [(2, 1_000), (3, 1_000), (8, 1_000), (10, 3_000)] {
        let lapse = lapse_after(stalls, TWO_TIMEOUTS, ms(every));
        assert!(lapse < GRACE_PERIOD, "{lapse:?} after {stalls} stalls, {every} ms apart");
    }
}

/// Otherwise a server that calls each of its pauses a cut could delay writes for ever.
#[test]
fn short_cuts_that_keep_coming_are_suppressed_in_the_end() {
    assert!(lapse_after(25, TWO_TIMEOUTS, ms(4_000)) > ms(3_000));
}

#[test]
fn cuts_that_outlast_the_grace_period_are_outages_like_any_other() {
    assert!(lapse_after(3, ms(1_500), ms(4_000)) > ms(3_000));
}

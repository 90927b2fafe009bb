# A few TCP timeouts, or one long stall, got a server suppressed

State: mended.

**How it showed.** In 2 of [9 runs with 1,200 agents](../runs/release-0.1.md#the-two-builds-in-turns), healthy servers refused 1,709 and 4,875 of 120 million checks, against promise 16.

**Cause.** The refusals are almost surely [suppressions](../suppression.md) of single servers. Each server made 1,667 checks a second, and the first 1 s of a lapse is the grace period.
So a suppression of 2 s, for lateness, refuses about 1,700 checks, and one of 4 s, for outages, about 4,900. The four runs of both builds that refused anything refused 1,709, 3,412, 4,875 and 9,749, which is one or two of either.
The record of one run names a suppressed cache, on a machine with 1,309 TCP timeouts. The other three are inferred.

A packet that is lost twice stalls a link for 630 ms, which a node took for an outage, and the third of those earned 4 s. A single stall of the feed earned 2 s, once the cache had been late for 750 ms.
In both cases the checks would have waited the fault out, and the suppression was what refused them.

**Fix.** What a server has cost the writers cannot tell the cases apart: three such stalls cost three leases, and so do the three pauses after which a server must be suppressed. But the cache knows whether it was running, and now says so.

- A cut that is shorter than the grace period is not held against the next outage, until the cuts of one run have cost 2 s. A lying server gains no more than that, and all its other accounts stand.
- One stall adds [at most 312.5 ms](two_faults_suppress.md) to a cache's lateness. After 750 ms the cache still gets no lease, so a write waits no longer than before, but it is let in as soon as it has caught up. If it leaves instead, its server is suppressed as before.

In virtual time, 3 stalls of 630 ms that are 1 s apart gave a lapse of 3.92 s, and now give 0.57 s, as do 8. The ninth is suppressed for lateness, on a link that is down for 63% of the time.
On real processes, 4 such stalls 1.6 s apart had 522 checks refused, and now have none. The 1,200 machines have not been measured again.

**Test.** Its tests went with suppression, which [the lease tree](../lease-tree.md) does without, so the bug cannot recur. The protocol's `however_a_server_flaps_no_write_waits_for_more_than_one_short_lease` demands that a server answers again after each pause, and that each costs a write one lease at most.

**Cost.** `Pause` has the new field `was_cut`. A server whose link keeps failing for under 1 s delays writes 12 to 23 times before it is suppressed, where it did 3 times.

**Review.** The second reader had a server call every fault a cut and claim to be distant, while it was silent, stuck or of an invented era, in 30 cases in virtual time. No write waited for over 2 s, and writes were held up for 12% of the time at most.
`no_lie_holds_a_write_for_over_2_s_or_all_writes_for_over_a_quarter_of_the_time` keeps those cases. The later suppression breaks no promise: the guarantees say 3 faults or more, and each delay is one lease. Two stalls still suppressed, which was [another bug](two_faults_suppress.md).

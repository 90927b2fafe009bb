# On large fleets of virtual machines, healthy servers have refused and a burst has taken over 2 s

State: open.

**How it showed.** In 2 of [9 runs with 1,200 agents](../runs/release-0.1.md#the-two-builds-in-turns), healthy servers refused 1,709 and 4,875 of 120 million checks, against promise 16.
With [9,600 caches](../runs/release-0.1.md#on-106-machines), a burst of 20,000 revocations took up to 2.2 s, and small writes waited as long, against promise 5. Both were measured at `2b091fcb` or before, and not since.

**Cause.** The refusals are almost surely [suppressions](../../docs/policy.md#why-a-server-is-fenced-or-suppressed) of single servers, and have nothing to do with the size of the fleet. Each server made 1,667 checks a second, and the first 1 s of a lapse is the grace period.
So a suppression of 2 s, for lateness, refuses about 1,700 checks, and one of 4 s, for outages, about 4,900. The four runs of both builds that refused anything refused 1,709, 3,412, 4,875 and 9,749, which is one or two of either.
The record of one run names a suppressed cache, on a machine with 1,309 TCP timeouts. The other three are inferred. In virtual time, 3 packets that are each lost twice, 1 s apart, give a lapse of 3.92 s, or 4,860 refused checks.

A burst is 160 MB from each node to its 1,920 caches, which that network carried in about 2 s. A node waits for a cache that keeps renewing for up to 2 s after it has applied a write (N2), and the commit comes on top.

**Fix.** There is none, since each that we found breaks another promise.

- A node cannot tell a server that loses packets from one that pauses, and both hold up every write. Not to suppress them would bring back the delays that suppression is there to end. [Early retransmission](../../docs/runbook.md#a-network-that-loses-packets) makes such a stall a tenth as long.
- A shorter wait in N2 would acknowledge the burst in time, and make the servers that still lack it lapse, and refuse if it takes 1 s more. That would also hit every server behind a large request. Sending fewer bytes needs [delegated leases](../delegated-leases.md) or compression.

**Test.** The protocol's `known_issue_a_server_that_meets_a_few_tcp_timeouts_is_suppressed` and `known_issue_a_burst_to_9600_caches_on_a_slow_network_holds_a_write_for_over_2_s` are expected to fail. Both run the production code in virtual time, on a model of the network.

**Review.** A second reader built the shorter wait: N2 lifted the floor after 1.75 s, which leaves 250 ms for the commit. The burst's test then passed. But a cache at 400 ms whose feeder froze had no lease for 1.6 s, and a distant one lapsed with a sound feeder too.
That trades a write that is 200 ms late for refused checks, so it was undone. No change to suppression was tried.

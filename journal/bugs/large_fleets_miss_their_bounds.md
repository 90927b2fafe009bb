# A burst to 9,600 caches on a slow network has held writes for over 2 s

State: mended by [the lease tree](../lease-tree.md), in which each relay sends the burst to its own caches. The tests are `a_burst_to_9600_caches_on_a_slow_network_holds_a_write_for_well_under_2_s` and `a_burst_that_takes_a_relay_2_s_holds_a_write_for_less`, in virtual time. The rest of this page is from before.

**How it showed.** With [9,600 caches](../runs/release-0.1.md#on-106-machines), a burst of 20,000 revocations took up to 2.2 s, and small writes waited as long, against promise 5. That was measured before `2b091fcb`, and not since.
The refusals of the same runs were [another bug](tcp_timeouts_suppress.md).

**Cause.** A burst is 160 MB from each node to its 1,920 caches, which that network carried in about 2 s. A node waits for a cache that keeps renewing for up to 2 s after it has applied a write (N2), and the commit comes on top.

**Fix.** There is none, since each that we found trades a late write for refused checks, or is a new design.

- **A shorter wait.** A trial lifted N2's floor after 1.75 s, which leaves 250 ms for the commit. The burst's test then passed, but a cache at 400 ms whose feeder froze had no lease for 1.6 s, so it was undone.
  Sparing distant caches would not be enough. The wait is also what slows writers down for a slow fleet. If requests that take the servers 1.9 s each are acknowledged after 1.75 s, the servers fall 150 ms further behind with each, and soon refuse. The guarantees count such servers as healthy.
  And every server that is slower still would refuse for 250 ms longer.
- **Fewer bytes.** A revocation is about 4 bytes on the feed, and naming 20,000 of 60 million grants takes at least 1.6 bytes each. So compression could at best move the same bug to a fleet 2.5 times as large.
  Sending each server one copy is what an agent already does, and passing copies from server to server needs [delegated leases](../delegated-leases.md).

**Test.** The expected failure is now the protocol's `a_burst_to_9600_caches_on_a_slow_network_holds_a_write_for_well_under_2_s`. It runs the production code in virtual time, on a model of the network.

**Review.** A second reader checked this page against the recorded runs, and the test, by reading. The bursts' longest time there is 2,186 ms, and the small writes' 2,340 ms. The test has no real clock and no random choice, so it cannot fail by chance.
Its network takes 2 s for the burst, and its commit 100 ms. So it shows that a node waits for a cache that late, and not how fast any real fleet is. A fix that sent fewer bytes would have to change the test's figure of 160 MB.
The reader saw no small fix either: the write must either wait for the last cache, or let it refuse.

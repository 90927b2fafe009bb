# On large fleets of virtual machines, healthy servers have refused and a burst has taken over 2 s

State: open.

**How it showed.** In 2 of [9 runs with 1,200 agents](../runs/release-0.1.md#the-two-builds-in-turns), healthy servers refused 1,709 and 4,875 of 120 million checks, against promise 16.
With [9,600 caches](../runs/release-0.1.md#on-106-machines), a burst of 20,000 revocations took up to 2.2 s, and small writes waited as long, against promise 5. Both were measured at `2b091fcb` or before, and not since.

**Cause.** That of the refusals is not known. One run's came from a machine with many TCP timeouts, so the network is suspected. The wait grows with the number of caches that a node feeds.

**Fix.** None was tried.

**Test.** No test shows this, since it needs dozens of machines.

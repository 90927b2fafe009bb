# A healthy cache went without a lease beside a slow leader and a node that had just restarted

State: open. No test shows it reliably.

**How it showed.** `verify-long` broke `Available` in 1 of 5 runs, on 32 cores. Node 3 had restarted 4 s before, and server 3 had just gone back to its relay. The leader's links were then slowed by 300 ms. From 0.5 s later, the server's checks waited for at least 377 ms, where 300 are allowed. The run then froze that cache, so the waits ended after 1.37 s. No answer was stale.

**Cause.** Not traced. The cache left node 3 for node 4 after 0.18 s, since that relay was "stopping, slow or short of leases", and still had no lease 0.2 s later. Its own restart was 7 s earlier, and its roll call had long ended. Release 0.4 passed 3 runs of 3, which is too few to say whether this is new.

**Fix.** None.

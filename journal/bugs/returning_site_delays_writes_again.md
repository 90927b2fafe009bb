# A site that returns delays writes a second time

State: open.

**How it showed.** Independent testing of `a1a4c50e` cut off a site at 150 ms, and then delivered what its old connections still held. Writes waited for about one more of the relay's leases. At `3a806dc3` the slowest took 0.37 to 0.39 s, against 0.17 s without a fault.

**Cause.** From reading: a node grants a full lease to a request from before the cut, although the relay has given up that link and must first catch up.

**Fix.** None was tried. A node could grant an empty lease to a request whose report is that far behind.

**Test.** `known_issue_a_site_that_returns_delays_writes_for_one_more_lease`, in the protocol's `failures/sites.rs`. Its writes wait 469 ms.

# A site that returns delays writes a second time

State: mended.

**How it showed.** Independent testing of `a1a4c50e` cut off a site at 150 ms, and then delivered what its old connections still held. Writes waited for about one more of the relay's leases. At `3a806dc3` the slowest took 0.37 to 0.39 s, against 0.17 s without a fault.

**Cause.** A node granted a full lease to a request from before the cut, although the relay had given up that link and had first to catch up.

**Fix.** A request's number is the time of its sending, so a node can see that one took 1 s longer than the last. It gets an empty lease. After three returns the slowest writes now take 0.16 to 0.17 s.
Judging by the request's report would miss a cut in which nothing was written, and a sound relay's report lags by the lease of any silent cache.

**Test.** `no_write_waits_for_the_requests_that_a_site_had_sent_before_it_was_cut_off`, in the protocol's `failures/sites.rs`.

**Cost.** A relay whose clock has stood still for over 1 s looks the same, and gets empty leases for 500 ms. Its servers' checks wait for a round trip meanwhile.

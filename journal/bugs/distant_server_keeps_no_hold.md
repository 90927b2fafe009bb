# A healthy server 280 ms from its relay could keep no hold

State: mended.

**How it showed.** An independent tester of the core put a server 300 ms from the nodes. It answered every check, and refused every hold.

**Cause.** Such a server gets leases of 25 ms. Cover was counted from the request, so it had been over for more than 250 ms when the lease arrived.

**Fix.** A lease covers holds at least until it arrives, for up to 350 ms from its request. That is all that L2's 2 s had to spare, and a constant assertion holds the sum.

**Test.** The protocol's `the_holds_of_a_distant_cache_stand_although_each_lease_ends_before_it_arrives`.

**Cost.** None. Beyond about 500 ms a server still needs relays of its own for holds, since it could not otherwise end them within 2 s.

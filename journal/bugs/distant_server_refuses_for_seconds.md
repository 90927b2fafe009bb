# A distant server refuses for some seconds when its feeder freezes

State: open.

**How it showed.** A server that was 400 ms from the nodes answered again 4.2 s after its feeder froze. Promise 16 says that the failure of a minority makes no healthy server refuse.

**Cause.** The cache needs 500 ms and 4 round trips to judge its feeder, and then a handshake with the next. At that distance, this outlasts its lease and the grace period.

**Fix.** None was tried. Only [the refusal that never ended](distant_server_keeps_frozen_feeder.md) is mended.

**Test.** `known_issue_a_distant_cache_refuses_when_its_feeder_freezes`, in the protocol's `feeders.rs`, is expected to fail. In virtual time, with 3 round trips for the next feeder's link, the cache has no lease for 2.2 s, where the grace period is 1 s. With a sound feeder it refuses nothing.

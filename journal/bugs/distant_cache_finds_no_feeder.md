# A distant cache chose no feeder until it had missed a write

State: mended.

**How it showed.** In virtual time, a cache that was 700 ms from the nodes, or 400 ms with `--lease 1s`, had no feeder 20 s after its start. The first write then made it refuse for some seconds, with no fault anywhere.

**Cause.** It waited for a moment at which a majority of the nodes had answered all that they were asked. A distant cache asks again as soon as it has a reply.

**Fix.** It is enough that a majority has answered.

**Test.** The protocol's `a_fleet_that_is_all_distant_gets_leases_to_match_and_keeps_its_homes` demands a home before the first write, at round trips of up to 1 s.

**Cost.** None.

**Review.** By reading, a node that is starting or disconnected still does not count, and one that says it is slow is still avoided. Nothing was found.

# Testing the leases that ship

**Decision.** Tests use adaptive leases by default, as users do. The cluster tests then run again with [fixed ones](fixed-leases.md).

**Status: stands.**

## The problem

All but about 10 of the 262 cluster tests fixed the lease at 1 s, so that a busy machine would not make a healthy server refuse. So did the SDKs' tests, and the console's fixed it at 2 s.
Users get adaptive leases, which are renewed through the feeder. [The review of a6aca4c](review-of-a6aca4c.md) ran 59 tests with adaptive leases, and one of them showed that `roster replace` could stop the whole fleet.

## The options

| option | why not, or why |
| --- | --- |
| Use adaptive leases everywhere, and drop the fixed runs | `--lease` ships too. Its runs are also the stricter ones in one way, since their checks never wait for a renewal. |
| Run a list of fault topics again with fixed leases | Most topics kill, freeze or cut something, so the list would spare little. A new topic would be left out unless somebody remembered it. |
| **Run all the cluster tests twice, with one environment variable to select fixed leases** | Nothing is lost, and there is no list to keep. The cost is a second pass over the cluster tests. |

Only the last option was built. The first adaptive pass took 386 s with 4 clusters at a time, on 32 cores with a load average of about 75.

## What the first adaptive pass found

We expected many tests to assume a lease of 1 s. None failed for that reason, although one bound had become loose: a frozen server may now delay a write only by the lease that `status` shows.
Of 253 tests, 250 passed.

| test | cause |
| --- | --- |
| `a_new_node_counts_only_once_every_cache_holds_its_leases` | The defect in `roster replace`. |
| `the_largest_request_causes_no_election_and_no_refusal_and_is_seen_whole` | A check was refused. See below. |
| The test of an older release's disk | Its fixture was deleted during the run. |

We traced the largest request 3 times with each kind of lease, at a load average of 63 to 71. Checks were refused in 1 run of each kind. In the adaptive one, the caches needed over 2 s to receive and apply the request,
which is more than N2 allows. So that test needs a machine that is not overloaded, with either kind of lease.

The traces also showed a defect that only adaptive leases have. The policy cuts a lease to what N2 leaves of the 2 s, but it counted from when the node *began* the batch. N2 counts from when the node finished.
Leases so fell to 100 ms about 0.6 s too early, while the caches were at their busiest. In another of the 3 runs a server was fenced at that point, and a check waited 260 ms. The policy now counts as N2 does.
We do not know which of the two causes failed the test.

## What the first fixed pass found

Of 256 tests, 254 passed. Neither failure has to do with leases.

| test | cause |
| --- | --- |
| `a_leader_is_elected_however_slow_the_syncs_are` | **Open.** This test has no servers. With slow syncs, a node won the election after 5.7 s and gave up its term 4.4 s later. The next leader came 16 s after that, and the client's 30 s ran out before its write was in force. |
| `a_deleted_group_keeps_its_members_only_if_a_block_reaches_them_through_it` | The test asked about the moment just before a deletion, and the deletion was stamped with the same millisecond. It now lets that millisecond end. |

# A change of the roster went ahead although a server could not reach the new node

State: mended.

**How it showed.** We repeated the cluster's tests on starved cores. In `a_learner_that_has_died_is_given_up_while_a_voter_is_down`, `roster add` succeeded while one of 2 servers was cut off from the new node. The other had just moved between relays.

**Cause.** The fleet's size was the sum of the caches that each relay calls its own. A cache that moves is in neither relay's summary for a moment, so 1 linked cache passed for all of them. `drain` goes by the same count.

**Fix.** The fleet is at least as large as the number of caches that have a link to any one node's relay, which a move does not change.

**Test.** The protocol's `a_cache_that_is_between_two_homes_still_counts`.

**Cost.** A cache that has a link to a node, but no home, now holds up a change of the roster or a drain.

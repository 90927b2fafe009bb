# After a server with sessions has stalled, no removal is verified for 2 s

State: mended.

**How it showed.** In a site with witnesses, an agent with one open session was frozen for 150 ms. For the next 2.0 s every removal was `unverified`, with `servers_unheard: 1` and `fenced: 0`, although the session was somebody else's and the agent was in step again.
That happened after each of 3 stalls, and after each of 3 at `79a578e2`. In a site without witnesses, all 212 removals after such stalls were `verified`. With a stall about every 0.5 s among 3 servers, none of 152 was.

**Cause.** By the code, a cache that has lost its witnesses takes a new name (Q5), and its relay keeps the old one on the roll for 2 s (L2). That name reports nothing more, so it is unheard at every later position (L5). This errs on the safe side. But the more servers have sessions, the more of the time one of them has just stalled.

A cache that goes by its host's clock takes a new name too (C11), with the same effect.

**Fix.** A name now has three parts: 64 bits for the agent, 16 for the number of its load, and 48 that are drawn. A new name for the same state changes only the last. A node takes a cache to be heard if any relay has heard any name with the same first two parts, and counts it once. No message changed.

That makes no `verified` untrue. The names share one set of holds and one list of tallies, and each report follows the tallies on its link (L3). So the nodes know just what they would if the cache had kept its name, as one without witnesses does.

| option | verdict |
| --- | --- |
| The relay moves the entry on its roll to the new name. | A stall often makes the cache move too. The old name is then only on the roll of a relay that hears it once a second. |
| The new name strikes the old one off. | Its holds rest on the old name's cover until the nodes know of the new one (L1). |
| Any name of the agent speaks for the others. | A cache that has loaded afresh has not counted the entries that it passed over, and L6 relies on its being unheard. |
| **A part of the name stands for the load.** | Chosen. |

**Test.** The cluster's `a_removal_is_verified_while_the_earlier_name_of_a_stalled_server_is_still_on_a_roll`. The protocol's `a_cache_that_takes_a_new_name_is_heard_under_it_wherever_it_goes_and_is_counted_once` has the move, and `a_cache_that_has_loaded_afresh_does_not_speak_for_its_agents_last_one` the other side. The simulation's scene `witnesses` judges the receipts of renamed caches, and two mutants join names that are not one cache's.

**Cost.** A new name has 48 random bits where it had 64. A cache takes at most 2,400 names in the 10 minutes for which a relay remembers one, so about one revert in 10^11 could repeat a name.

**What remains.** If an agent stops or goes off the record within 2 s of a new name, the old one is unheard for the rest of those 2 s. An agent of 0.3 draws all of its name anew.

# A write miscounts the caches while a relay fails

State: mended, by calling the counts estimates. They are also right in more cases.

**How it showed.** The developers knew of it from [the design](../cost-of-a-turn.md#counting-a-cache-that-moves), and then measured it in virtual time, with 9 caches of which 4 were at the failed relay. No answer and no wait depends on the count.

| the relay | `caches` and `fenced` were | they are |
| --- | --- | --- |
| freezes | 5 and 4 for 0.5 s, then 5 and 0 for 0.5 s | 9 and 0 |
| freezes with one of its caches | the same, and then 8 and 0 | 8 and 1 for 0.5 s, then **8 and 0** |
| restarts before the nodes see its links close | 9 and 4 for 0.5 s | **the same** |
| loses its caches, and still reaches the nodes | 5 and 4 for 1 s, then 9 and 4 for 10 minutes | **5 and 4** for 0.5 s, then 9 and 0 |

**Cause.** Relays report numbers, and not names. A cache is counted where it is registered, and registers anew only 1 s after it has moved.

**Fix.** For 2 s after a relay that wanted leases has fallen silent, a node also counts the caches that the other relays have at home.
It does the same for a relay that it still hears, if all that relay's caches are fenced while others in its site have some. The relay must hear no cache at all, or its site must have had that many caches too many at home for 0.5 s.
The API's description, the command and the console now say that the counts are estimates.

**What remains.** Numbers cannot say whether the cache that one relay misses is the one that another has gained. `inforce status` can, since it asks every relay for names.
Reports with names would mend that, at the price of hundreds of them in each failover, and were not built. Even they could not say whether a cache applied a write just before it failed with its relay.

**Test.** In the protocol's `census.rs`: `every_write_counts_the_caches_of_a_frozen_relay_at_their_new_homes` and `the_caches_of_a_relay_that_has_lost_only_them_are_counted_once`. `known_issue_a_cache_that_fails_with_its_relay_is_soon_not_counted` and `known_issue_a_relay_that_has_lost_only_its_caches_first_counts_them_as_fenced` show where the estimate is still off.

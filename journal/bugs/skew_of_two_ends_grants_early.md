# A leader whose clock was under 5 s off still ended grants early, or late

State: mended.

**How it showed.** [An earlier fix](small_skew_ends_grants_early.md) left these cases, and the guarantees assumed them away. With only 2 nodes running, a leader that was 3 s ahead revoked 3 s early.
A grant that was written with less than that left acted as a revocation, however many nodes ran. A leader that was 3 s behind revoked 3 s late. With 2 nodes running, servers went on allowing meanwhile.

**Cause.** Of 2 clocks that were under 5 s apart, the leader's counted. Writes went by the leader's stamp alone, and no entry expired anything before its own stamp. A lease carried its own node's clock.

**Fix.** Grants end by the time that a majority of the roster's clocks have reached, which a right clock has therefore reached too. Every entry carries that time, and writes go by it as well.
A stamp is never earlier than it. A lease carries the time that a majority of the clocks have not passed, so servers refuse from the right time on, or sooner.

**Test.** `small_errors_neither_end_a_grant_nor_prolong_one_and_delay_it_only_if_too_few_are_right` in `inforce-log`, and `nor_does_it_take_a_short_grant_for_one_that_has_ended` in `inforce-node`.

**Cost.** With a bare majority running, a follower's clock that is behind now delays expiries, and one that is ahead makes servers refuse before them. [No rule can avoid that](../../docs/limits.md#failures).
With right clocks, an expiry is then later by one way of the slowest link among those nodes. Each entry is 1 byte longer, so the formats of the log and the archive changed.
A grant that is written just after its expiry, by the leader's clock but not yet by a majority's, is no longer a revocation. It is applied, and then expires. [Checks from outside](../runs/promise-checks.md#the-last-builds) saw such grants allow for up to 0.5 s after their time, which promise 15 permits.
The leader cannot tell that from its own clock being ahead, where the same write would end a grant or a block early.

**Review.** A second reader added `while_all_nodes_run_no_minority_of_clocks_moves_an_expiry`, for 1, 3 and 5 nodes whose wrong clocks drift or jump, together or apart. It passed. By reading, right clocks with 1 node of 3 dead give no refusal either.
The cost is new where the leader's clock is right and the only follower's is not, which used to do no harm. The nodes cannot tell that from the cases above, so it stays.
A provider's [rename still went by the stamp](rename_ends_blocks_early.md), which is mended.

A third reader attacked that limit. Promise 15 demands both that no grant ends early and that each ends within 1 s, and two clocks that could each be right leave no way to keep both. To believe the leader kept the promise only by assuming that the right clock leads, which nothing ensures.
`small_errors_neither_end_a_grant_nor_prolong_one_and_delay_it_only_if_too_few_are_right` pins the choice. The argument does not cover [a clock that is before the log's last entry](clock_before_the_log_counts.md), which is now an open bug.

# After a power cut, 2 wrong clocks of 5 outvoted the only right one that was up

State: mended.

**How it showed.** 2 nodes of 5 booted 12 hours behind. 3 entries of the audit trail were dated as in force 12 hours before they were sent.
By reading, servers would have allowed expired grants for as long as only 3 nodes ran, and 2 clocks that were ahead would have ended grants for good.

**Cause.** Most of the clocks that were heard outvoted the rest, although they were a minority of the roster. [The guard against that](dead_nodes_clock_votes.md) covered only a leap ahead from a time that was known before.

**Fix.** Fewer than a majority outvote a clock only if they have kept to a time that a majority had. Otherwise grants end by the earliest of a majority's clocks, and leases and the trail's `in_force_by` go by the latest.

**Test.** `two_clocks_of_five_that_are_wrong_from_the_start_do_not_outvote_the_only_other`, in `inforce-log`.

**Cost.** If only 3 nodes of 5 have started, one wrong clock among them causes [late expiries and refusals](../../docs/limits.md#failures), until it is set or a fourth node starts.

**Review.** By reading, a node that has just started puts its own clock in its leases until it first hears another node's. A server goes by the time that a majority of the roster has given, so that changes nothing while most clocks are right and running.
With a bare majority, a clock that is behind could delay the server's refusal of an overdue grant until then. That was so before the fix too, and is [a bug that has since been mended](unheard_slow_clock_allows_overdue.md).

A later reader found that 2 clocks that were ahead [still ended grants after a restart](own_clock_confirms_itself.md), which is mended.

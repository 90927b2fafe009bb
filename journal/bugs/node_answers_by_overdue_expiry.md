# A node's own checks, and breaking the glass, went by grants whose expiry was overdue

State: mended.

**How it showed.** With the leader's clock 4 s behind, a follower's OpenFGA Check allowed by a tuple that was over 1 s past its time. Somebody whose right to break the glass had expired in the same way got an hour's access.
By reading, the same can happen with right clocks, and however old the expiry is, just after an election: a request that has waited for a leader can commit before that leader's first expiry. 10 freezes and restarts of a single node did not show it.

**Cause.** [C8](../../docs/rules.md) covered only the caches.

**Fix.** Before a node answers a check, a list or an explanation, it waits until the state has no expiry that was 750 ms past when the request came. Before it proposes to break the glass, it does the same if it knows of such an expiry. After 6 s it answers 503.
Exports, backups and the audit trail do not wait, and an export gives each expiry unless it is CSV.

**Test.** `expiry::a_node_answers_no_check_or_explanation_by_an_overdue_expiry` and `expiry::nobody_breaks_the_glass_by_an_overdue_expiry`.

**Cost.** Those requests waited for any expiry, even one that did not bear on them. [That is mended](../expiry-on-time.md), and the 750 ms are gone.

**Review.** A second reader found that it went by [the earlier of two clocks that have never agreed](slow_clock_of_two_prolongs_grants.md), which is mended.

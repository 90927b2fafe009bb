# With a bare majority, a slow clock that has just started can let an overdue grant allow

State: open.

**How it showed.** It was found by reading, and has not been tried on real processes. Only a bare majority runs, and one of those nodes has just started with a clock that is behind. That [delays expiries](../../docs/limits.md#failures), so servers must refuse the checks that depend on them.
Until that node first hears another's clock, a server that has not heard the absent nodes' clocks allows them instead. So can the node's own checks. That breaks promise 15. No acknowledged change is missed.

**Cause.** A node grants leases once it has caught up with the log, whether or not any gossip has reached it. Until some does, its leases carry its own time. A server goes by the time that a majority of the roster has given, which is then the earliest.
Gossip has links of its own, so that normally lasts for a moment, and longer if only those links fail.

**Fixes left to try.** Neither has been tried.

- A node could grant its first lease, and answer its first check, only once it has heard a majority's clocks.
- A lease could say that its time is unconfirmed, and a server could then go by the other nodes' times.

**Test.** `known_issue_a_slow_clock_that_has_heard_no_other_lets_an_overdue_grant_allow`, in `inforce-log`, is expected to fail. It shows the time that such a node puts in its leases, and not the check.

# With a bare majority, a clock that the log shows to be wrong still delays expiries and renewals

State: mended.

**How it showed.** All 3 nodes stop. One stays down, and another returns with its clock 200 days behind, as with a dead battery. A grant then does not end at its time, although there is a leader, which breaks promise 15.
Servers refuse the checks that depend on it, so no answer is wrong. While any expiry is overdue, the nodes also [refuse all their own checks, and the breaking of the glass](node_answers_by_overdue_expiry.md).
No server can renew its certificate either: the right node [declines to sign](postdated_certificate_outlasts_its_lifetime.md), and what the other signs has expired. All of this ends when the clock is set, or the third node starts.

**Cause.** A node that has just started knows only what the clocks read now, and of two that disagree [it can believe neither](../../docs/limits.md#failures).
That had been written down as a limit that no rule could lift. It is one only while both clocks could be right. Here the log holds an entry with a time that a majority's clocks had reached, and the slow clock is before that. So it is the wrong one, and the other is right if most clocks are.

**Fix.** A node whose own clock is before such a time goes by a peer's. [Expiry by the nodes' clocks](../expiry-on-time.md) has the options.

**Test.** The cluster tests `a_clock_that_is_before_the_log_delays_no_expiry_while_a_node_is_down` and `a_clock_that_is_before_the_log_stops_no_renewal_while_a_node_is_down`, and the log's `clock::behind::`.

**Cost.** If one clock of a bare majority is behind and the other is ahead, grants now end early, where their checks used to be refused. That breaks [the assumption](../../docs/guarantees.md#assumed) that most clocks are right.

# With a bare majority, a clock that the log shows to be wrong still delays expiries and renewals

State: open.

**How it showed.** All 3 nodes stop. One stays down, and another returns with its clock 200 days behind, as with a dead battery. A grant then does not end at its time, although there is a leader, which breaks promise 15.
Servers refuse the checks that depend on it, so no answer is wrong. While any expiry is overdue, the nodes also [refuse all their own checks, and the breaking of the glass](node_answers_by_overdue_expiry.md).
No server can renew its certificate either: the right node [declines to sign](postdated_certificate_outlasts_its_lifetime.md), and what the other signs has expired. All of this ends when the clock is set, or the third node starts.

**Cause.** A node that has just started knows only what the clocks read now, and of two that disagree [it can believe neither](../../docs/limits.md#failures).
That had been written down as a limit that no rule could lift. It is one only while both clocks could be right. Here the log holds an entry with a time that a majority's clocks had reached, and the slow clock is before that. So it is the wrong one, and the other is right if most clocks are.

**Why it is open.** No fix was built. The plain one is to give such a clock no vote, but the remaining clock would then end grants alone, and an early expiry cannot be undone. That would do harm in two cases that now cause only refusals:

- After a power cut, one clock returns far behind and the other ahead.
- Most clocks were ahead, and the log has their time. The operator has set one of them right, which now looks like the wrong one.

Both break [the assumption](../../docs/guarantees.md#assumed) that most clocks are right, so the rule would be within the promises. It would still trade a refusal for lost grants.
A certificate could be dated by the log's time without that risk, but the state does not keep the latest time that was witnessed.

**The two fault variants that still fail.** In [`clock-drifts` and `clock-behind`](../runs/promise-checks.md), a bare majority runs and one of its clocks is slow. Expiries were up to 8.05 s and 1.23 s late, and no expired grant allowed. Neither clock is wrong from its node's start.
What the nodes end up with is [the limit](../../docs/limits.md#failures): a clock that is 10% slow reaches the same gaps in 80 s and 40 s, and looks just like a right one beside one that is 10% fast.
But the variants get there sooner, and so leave a hint that no node uses. In `clock-drifts`, the clock is set back by 8 s within 6 s, in steps too small to count as a jump. In `clock-behind`, it is set back by 4 s at once, which is under the 5 s that count as one.
As they are run, both therefore belong to this bug. To follow the hint would let one clock end grants alone, as above. If the clock that moved was a fast one being set right, grants would be lost.

**Test.** The cluster tests `known_issue_a_clock_that_is_before_the_log_delays_expiries_while_a_node_is_down` and `known_issue_a_clock_that_is_before_the_log_stops_renewals_while_a_node_is_down` are expected to fail.
`expiry::nor_does_a_node_go_by_the_earlier_of_two_clocks` shows that nothing is allowed meanwhile.

The log's `a_clock_of_two_that_drifts_neither_ends_a_grant_nor_prolongs_one` and `nor_does_one_that_goes_wrong_in_steps` hold what the nodes do with a clock that leaves the other slowly. No test in CI is expected to fail for the two variants.

**Review.** By reading, neither cluster test can pass by chance, since no node grants a lease before it has heard the slow clock, and a longer wait changes nothing. Each failed for its stated reason in 6 runs of 6, with 3 clusters on one core, and 4 of those runs had fixed leases.

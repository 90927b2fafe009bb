# One request's receipt took quadratic time, and a node that restarted waited for it

State: mended.

**How it showed.** One request took N charts out of a ward and made N revocations on it. Its receipt took 34 s at N = 20,000, on every node, even if a precondition failed. With N = 60,000, a restart of 2 nodes of 3 stopped writes and checks for 345 s.

**Cause.** For each revocation, the receipt looked for the ward's first remaining child, past all those that the request had removed, and that loop had no budget. The same went for a role's actions. At the end of a replay, the log waited for every receipt, so that a crash in one would count against the replay (S1).

**Fix.** That loop has a budget, and asks once for each action and resource. The one other part without a bound, the list of what a `revoke_all` takes, now has one too. A repeat, or a request whose precondition fails, gets no receipt.

The log no longer waits at the end of a replay. It asks after each batch whether the replay's receipts are finished, and until they are, a crash still counts against the replay. It waits for them only while it traces a crash, and only if the previous run also crashed during its replay.

**Test.** In `lab/fuzz/src/receipts.rs`: `closing_a_ward_passes_over_its_charts_once`, `ending_a_role_passes_over_its_actions_once`, and a generator of such requests. In the ledger: `closing_a_ward_in_one_request_is_verified` and `a_receipt_lists_only_so_much_of_what_an_offboarding_takes`. In the log: `a_start_waits_for_no_other_thread_even_after_a_kill_in_the_middle_of_an_entry`.
In the node: `no_receipt_is_begun_for_a_repeat`.

**Cost.** A request whose `revoke_all` changes take over 250,000 memberships and tuples, plus 16 for each change, is `unverified`. A write's preconditions are evaluated twice.

**Review.** By reading, a crash in a receipt still ends in an isolated replay, and an innocent entry is blamed at most twice, where 3 times would park the node. A preview reads at most one old context for each change, so that work is in proportion to the request. The cluster test of a poisoned entry passes with fixed leases.

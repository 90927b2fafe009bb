# After a plain excuse, the token of a lost revocation passed

State: mended.

**How it showed.** Independent testing of a1a4c50e gave one rebooted node an old disk, lost the node that shared a revocation with it, and ran `excuse` without `--force`. Once the log had grown again, a check that demanded the revocation's token was allowed.

**Cause.** Only a forced excuse founded a history. A plain one went on under the old origin, so the lost positions were used again.
The same held for a forced excuse of the first of two absent members, if the second then came back.

**Fix.** An excuse is needed exactly when a majority might have acknowledged something that no remaining disk shows. So the last one always founds a history, and the earlier ones end no repair by themselves.
`--force` now only overrides the refusals. The change itself [cannot be saved](../undecidable-cases.md), so the command says to repeat recent revocations.

At first the excuse that follows a skip then failed now and then: `a_skip_completes_a_joint_consensus` did in 4 of 13 runs. Its ballot replaces the parked nodes' votes for the skip, and a founder that saw this before its order came no longer counted as waiting. It now goes by its own vote.

**Test.** `a_plain_excuse_beside_an_old_disk_ends_the_token_of_a_revocation_that_is_lost` on real processes, and the log's `an_excuse_that_has_founded_nothing_ends_no_repair_when_the_other_member_returns`.

**Cost.** After any excuse, older tokens are refused and servers load the state again. A node that runs without a leader is stopped once, and a learner must be added again.

# A receipt took rows on trust, and asked only the newest model who got in

State: mended.

**How it showed.** Reading [the rule for verdicts](../proved-verdicts.md) against the code left two cases, and a test of each was `verified`. One was a block on `chart:l` for `chart:1`, in a store whose charts have a supplied relation. The other was an exemption, a `join` or a binding that lifted a block only under an older model, which any check may pin.

**Cause.** An object counted as known if rows might have it, although no node can see the rows. And the labels that lead through two exclusions were taken from the newest model alone.

**Fix.** A block whose object only rows can vouch for is `unverified`, and `unseen` names the relation. It is not in `reached_nobody`, since nobody can tell. Each model that has not been retired now counts for a lifted block, also for a `join` without a receipt. A model keeps its set of such labels, so a store with 64 models adds 64 look-ups to a receipt, and not 64 walks.

**Cost.** A block on a chart that has no stored tuple but blocks is never `verified`. The alternative was to say `verified` of a typo.

**Test.** The ledger's `a_block_on_an_object_that_only_rows_may_have_is_unseen` and `an_exemption_that_only_an_older_model_has_lifts_a_block_until_that_is_retired`. The oracle no longer excuses a pinned check that gets past a block.

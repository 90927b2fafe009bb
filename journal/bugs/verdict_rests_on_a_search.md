# A write was verified wherever a search had not looked

State: mended.

**How it showed.** Scripts on real nodes got `verified` for a membership whose expiry would lift a team's block, for a block on a chart in another case, and for the suspension of a firm whose member kept a grant under her typed name.

**Cause.** A change was verified unless some search found a harm. None looked at a later expiry, at an unknown object with digits in it, or at a member's other spelling.

**Fix.** [`verified` needs a proof](../proved-verdicts.md). A change that leads to a block which it could lift needs the waiver, a block's object must be in use, and a suspension is unchecked while a member's other spelling is free and holds anything.

**Test.** The ledger's `relations::proofs::`, the cluster's `lifting_a_block_is_verified_only_with_the_waiver_which_excuses_nothing_else`, and the oracle's `gained_by_lapse` and `spared_by_spelling`.

**Cost.** More changes are `unverified` although nobody gets in today.

# An import marked a kind of tuple as able to deny, though none of its models subtracted it

State: mended.

**How it showed.** The oracle failed on seed 77002795, which was about the 2,800th of its run. After an export and an import, a live tuple was listed with `can_deny`, although only a retired model had subtracted it.

**Cause.** An export writes a tuple that can both deny and be blocked twice, first as a tombstone. It went by whether the kind could ever deny, and importing the tombstone marked the kind in the copy for good. Every other kind is marked only by the copy's own models and real tombstones.

**Fix.** Only a kind that one of the exported models subtracts comes first as a tombstone. The others that can be blocked come once, after the blocks.

**Test.** `a_copy_makes_no_tombstone_of_a_tuple_that_none_of_its_models_subtracts`, in the ledger.

**Review.** The oracle agreed on over 20,000 new seeds, after the other fixes were merged.

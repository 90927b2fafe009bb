# After the upgrade from 0.2, the retry of a binding got a 409

State: mended. No release had it.

**How it showed.** An independent tester of the operator's tools bound a store under 0.2, upgraded, and sent the same request with the same id. It was refused as other changes under a used id.

**Cause.** A key remembers a hash of its ops, and 0.3 turns that change into another op.

**Fix.** A binding of all groups is hashed as the op that disks of 0.2 remember.

**Test.** The ledger's `a_binding_of_all_groups_repeats_the_one_that_0_2_logged`.

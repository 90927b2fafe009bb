# After a skip, a provider's staged rename lost the tuples that only an older model admits

State: mended. No release had it.

**How it showed.** The developers' runs of the oracle with skips found it, at seed 1125000142. A check that pinned the older model missed the renamed user's tuple, which can be a block.

**Cause.** After a skip, such a rename leaves out the tuples that no longer fit their store. It judged that by the newest model alone.

**Fix.** A tuple stays if any model that still answers admits it.

**Test.** `a_providers_staged_rename_moves_a_tuple_that_only_an_older_model_admits`, in the crate `state`.

**Cost.** None.

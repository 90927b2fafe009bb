# A new model lifted a block on an application's rows, and was verified

State: mended.

**How it showed.** In independent testing of `a1a4c50e`, `chart#ward` was supplied by the application. A model that dropped `but not barred from ward` let the barred user in, and both `model write` and `model rollback` exited with 0.

**Cause.** A receipt passes over restrictions that have no tuples to act on. A supplied relation never has tuples, so everything behind it counted as unused.

**Fix.** A supplied relation counts as populated, also in a store that has no tuple at all.

**Test.** `a_model_that_lifts_a_block_on_rows_is_unverified` and `a_model_is_judged_even_if_its_store_has_nothing_but_rows`, in the ledger's `blind_spots.rs`.

**Cost.** Such a model is `unverified` even if no row has the link, since the nodes cannot know.

# Tests that changed with the fixes to receipts, stores and bindings

| test | change | verdict |
| --- | --- | --- |
| the audit crate's `a_search_for_one_stores_tuples_leaves_out_the_other_effects_of_their_entry` | It follows a renamed field of the query. | It was needed, and is as strict. |
| the tests in `rights/src/scope.rs` | They share a helper that builds a request. | They are as strict. |
| the oracle's statements about receipts | A removal is judged under both spellings of its names. | They are stricter. |
| `archives::a_store_is_backed_up_and_replayed_with_its_models_blocks_and_expiries` | It waits for the binding's copy before its block. | It was needed, and is as strict. |

The second reader changed the following, and a third has read it. It is as strict.

| test | change |
| --- | --- |
| the console's `stores.test.js` | Three tests wait for the copy after they bind a store. They demand the same as before. |

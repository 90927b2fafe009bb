# `store migrate` failed on many large models, and on many modest contexts

State: mended.

**How it showed.** An independent tester of clients and connectors found it at `1ba67a3f`. 5,000 tuples that each listed 20 wards were too much context for a request. 64 models of 140 kB were too much for one of OpenFGA's replies.

**Cause.** Batches were cut by count alone, and all models were asked for at once.

**Fix.** A batch also ends at the limit on contexts. A page of changes must apply together, so the pages are halved until one fits. An independent tester of the fix found that second case, which has no test. Models are read one at a time.

**Test.** The cluster's `large_models_and_much_context_are_copied`.

# A block was verified while a pinned model still allowed

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. An application pinned a model that had no `but not blocked`. A block under the newer model was verified, and the application went on letting the person in.

**Cause.** Receipts went by each store's newest model alone.

**Fix.** A removal or a block that holds under the newest model is judged under each older one too, which must also deny each check that the newest has denied. Where the objects were not checked one by one, it must subtract the block from the same relations. Otherwise `unseen` names the model, and the command says how to retire it.

**Test.** `a_block_that_an_older_model_ignores_is_unverified` and the test before it, in the ledger's `blind_spots.rs`. The oracle demands it of every lone deletion and block.

**Cost.** A receipt takes longer for each older model that differs, within the same budget, so a large request is unverified sooner. A budget of their own broke the fuzzer's bound on time.

# A late `import --resume` granted again what had been revoked

State: mended.

**How it showed.** An import was killed, a grant of the batch in flight was revoked, and `--resume` after 70 minutes brought it back.

**Cause.** The batches in flight are resent under their keys, and the nodes had forgotten those.

**Fix.** The bookmark notes each batch, with its time and its sender, before the batch is sent. `--resume` refuses if such a batch is 1 hour old, or if another administrator sent it, since a key belongs to its sender. It also states the age of each batch to the nodes. A bookmark that cannot be updated is deleted.

**Test.** `import::a_batch_in_doubt_is_resent_only_while_the_nodes_know_its_key`.

**Cost.** A late import must be finished from a new file, and the error says from which row. The bookmark has a new format, and is synced twice for each batch.

**Review.** Nothing was found by reading, and the tests pass with fixed leases.

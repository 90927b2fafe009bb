# A migration wrote a tuple that had been deleted before it began

State: mended.

**How it showed.** With OpenFGA's `changelog-horizon-offset`, the history had a tuple's write but not yet its deletion. The copy allowed the user, and the command exited with 0.

**Cause.** A history that lacked its end was replayed over pages that were current.

**Fix.** A change only says which tuple to read again from the source, also with `--follow`. The search of the whole history reads only the tuples that the pages lacked.

**Test.** `migration::a_history_that_lacks_its_end_neither_revives_a_tuple_nor_lifts_a_block`.

**Cost.** Each changed tuple costs one request to the source, with 16 in flight. The command keeps a hash of 8 bytes for each tuple in memory.

**Review.** Nothing was found by reading, and the tests pass with fixed leases. With `--follow`, the copy lags by the source's horizon, and is exact only once the writes have stopped.

# The repeat of `grant --expires 12h` said "nothing was changed" of a grant that was in force

State: mended.

**How it showed.** The advised repeat with `--id` exited with 1, and advised leaving the key out.

**Cause.** The repeat counted 12 hours from its own start, so it was another request under the same key.

**Fix.** A key that the command makes holds the time, and a repeat counts from that. Under a key of the user's own making the two requests still differ, and the error then says that the earlier one may be in force.

**Test.** `idempotency::a_repeat_counts_its_expiry_from_the_first_attempt`.

**Cost.** The command's keys have 61 characters, where they had 32.

**Review.** Nothing was found by reading, and the tests pass with fixed leases.

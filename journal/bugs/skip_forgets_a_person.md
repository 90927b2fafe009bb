# After a skip, a renamed user was no person

State: mended. No release had it.

**How it showed.** A developer's test skipped each entry of a provider's staged rename in turn, and compared the states. The new name was not marked as a person's, which is what ties a user's spellings together.

**Cause.** What stands in for a commit after a skip applied the write and the directory, and did not tell the ledger of the new names.

**Fix.** It tells the ledger, as a commit does.

**Test.** The state's `only_the_skip_of_a_commit_or_an_amendment_loses_a_request_and_then_shows_it`.

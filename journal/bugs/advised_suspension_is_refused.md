# `suspend` refused the name that `revoke-all` had advised suspending

State: mended.

**How it showed.** The first user of the feed met it, and an independent tester of the known issues showed it. Only a followed table mentioned Ana. `revoke-all` advised a suspension, `suspend` exited with 1, and the feed's next start let her in.

**Cause.** The offboarding had removed the last fact with her name, so the safeguard took the name for a misspelling.

**Fix.** A name is known while [the ledger has a note](repeated_offboarding_forgets_its_source.md) of its rows, unless a provider has vacated it.

**Test.** `the_suspension_that_an_offboarding_advises_is_taken`.

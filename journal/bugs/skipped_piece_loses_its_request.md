# Skipping one piece lost a whole offboarding, and nothing named its people

State: mended.

**How it showed.** An independent tester of the operator's tools skipped a piece of a staged offboarding. All 20,000 contractors were back, and the skipped entry held only ids.

**Cause.** The gap in the steps' numbers aborted the stage, although no piece is used after a skip.

**Fix.** At first a stage that had its whole request passed over the gap. That still lost the request with its opening or a part of its bytes, and a provider's with any piece.
After a skip, such an entry only brings bytes to the commit, and touches no fact. So that much is done even if it is the skipped one.
A commit, or an amendment to the directory, is the request's own work and may be what crashes. Skipping one leaves the request out, and `skipped-N` then has the whole request after the entry.

**Tests.** The state's `a_staged_offboarding_outlasts_the_skip_of_one_of_its_pieces`, and `only_the_skip_of_a_commit_or_an_amendment_loses_a_request_and_then_shows_it`, which skips each entry in turn.

**Cost.** If opening a stage were itself what crashes, a skip could not get past it, and the cluster would need a restore.

# A dismissed operator's enrolment token worked once somebody had issued another for that name

State: mended.

**How it showed.** Her token got a certificate, and her agent loaded all permissions. The real server was refused.

**Cause.** The log counted a name's tokens, and could not tell them apart.

**Fix.** A token names the position of the entry that issued it, and is judged by that entry's sender.

**Test.** `a_token_that_has_ended_cannot_take_the_place_of_a_valid_one` in `crates/state/src/enrolments.rs`. It replaces a test that demanded the old behaviour.

**Cost.** Tokens, the entry of an enrolment and snapshots have new formats.

**Review.** By reading, a token that names no position, or another entry's, matches no invitation. Nothing was found.

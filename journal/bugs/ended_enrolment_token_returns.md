# An enrolment token that had ended works again when its issuer is resumed

State: open.

**How it showed.** An independent tester of the operator's tools saw an ended token return after a restore at `aab1c9f3`. Looking for the same mistake elsewhere showed that a `resume` of its issuer is enough.

**Cause.** A token is judged by its issuer's rights at the time of use. Nothing records that the issuer was locked out in between.

**Fix.** None was tried. `cert revoke-server` ends a name's unused tokens for good.

**Test.** `known_issue_an_ended_enrolment_token_works_again_once_its_issuer_is_resumed`, in the crate `state`.

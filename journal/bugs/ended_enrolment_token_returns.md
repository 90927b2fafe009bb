# An enrolment token that had ended worked again when its issuer was resumed

State: mended.

**How it showed.** An independent tester of the operator's tools saw an ended token return after a restore at `aab1c9f3`. Looking for the same mistake elsewhere showed that a `resume` of its issuer is enough.

**Cause.** A token was judged by its issuer's rights at the time of use. Nothing recorded that the issuer was locked out in between.

**Fix.** Before each entry, the state drops the unused tokens of any issuer who could not issue one now. That covers every way to lose the right, since only an entry can give it back. A restore drops all unused tokens, since it may lack their use or their end. Entries of earlier editions do neither.

**Test.** `an_enrolment_token_stays_ended_when_its_issuer_gets_the_right_back` and `no_enrolment_token_outlasts_a_restore`, in the crate `state`.

**Cost.** While an operator's tokens are unexpired, each entry looks up that operator's rights. Tokens must be issued anew after a restore.

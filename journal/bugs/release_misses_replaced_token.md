# A release passed although the revocation of a replaced token was left out

State: mended.

**How it showed.** An independent tester of the operator's tools had a leaked token replace itself. Root then revoked it, which ends its successor. A restore left that out, a plain `release` passed, and the successor wrote again.

**Cause.** The revocation was owed only if that very token was still listed.

**Fix.** It is owed if it would end any token.

**Test.** `the_revocation_of_a_replaced_token_is_owed_to_its_successor`.

# Revoking a leaked token said nothing of the tokens that had been issued with it

State: mended.

**How it showed.** A thief used an operator's token to issue another for 365 days. `revoke-token` said only that it was in force, and he went on.

**Cause.** Nothing looked for such tokens.

**Fix.** The command and the console list every later token that has the holder among its issuers, and point to a dismissal, which ends them all. Ending them with the revoked token would break every rotation, in which the old token issues the new one.

**Test.** The cluster test `revoking_a_token_names_those_that_may_have_been_issued_with_it`, and one of the same name for the console.

**Cost.** The command reads the list of administrators before and after the revocation.

**Review.** By reading, the list is complete, since every token down a chain keeps the holder among its issuers. The listed tokens do go on working. Ending them would not put the thief out either: whoever can issue a token can also appoint an account of his own, so a leak of such a token always needs a review of the trail.

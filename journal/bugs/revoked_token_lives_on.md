# Revoking a leaked token left those working that had been issued with it

State: mended.

**How it showed.** A thief used an operator's token to issue another for 365 days. `revoke-token` said only that it was in force, and he went on. A first fix only listed such tokens.

**Cause.** A token recorded its issuers' names, and not the token that it was issued with.

**Fix.** It records that too, and a revocation ends every token down the chain. A token that has expired and is forgotten hands its place in the chain on.
The token that sends the revocation is spared, so that an old token can still be replaced by one that was issued with it. A thief who does that ends the owner's token himself, and the owner's revocation then fails aloud.

**Test.** `a_revocation_ends_the_tokens_that_were_issued_with_that_one_except_its_sender` in `crates/rights`, and the cluster test `revoking_a_token_ends_and_names_those_that_were_issued_with_it`.

**Cost.** Revoking an operator's token stops the programs whose tokens she issued with it. A token, in snapshots, has a new field. The command reads the list of administrators before and after the revocation.

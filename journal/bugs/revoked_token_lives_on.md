# Revoking a leaked token left those working that had been issued with it

State: mended.

**How it showed.** A thief used an operator's token to issue another for 365 days. `revoke-token` said only that it was in force, and he went on. A first fix only listed such tokens.

**Cause.** A token recorded its issuers' names, and not the token that it was issued with.

**Fix.** It records that too, and a revocation ends every token down the chain. A token that has expired and is forgotten hands its place in the chain on.
The token that sends the revocation is spared, so that an old token can still be replaced by one that was issued with it. A replaced token's id is remembered, so revoking it again ends a thief who replaced it first.

**Test.** `a_revocation_ends_the_tokens_that_were_issued_with_that_one_except_its_sender` in `crates/rights`, and the cluster test `revoking_a_token_ends_and_names_those_that_were_issued_with_it`.

**Cost.** Revoking an operator's token stops the programs whose tokens she issued with it. A token, in snapshots, has two new fields. The command reads the list of administrators before and after the revocation.

**Review.** On 3 nodes, a thief who replaced the token first went on, and its revocation failed. That is mended, however often he replaces it: see the two tests that begin with `a_thief_who_replaces`, in `crates/node`. A thief of an operator's token can still appoint an account of his own, which only the trail shows.
By a further reading, a replaced token proves nothing on any path, and its chain survives any order of replacements. Replaced tokens counted among the 10,000, which [is mended](replaced_tokens_block_issuing.md).

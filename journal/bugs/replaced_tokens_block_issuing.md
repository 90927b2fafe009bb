# Replaced tokens kept new ones from being issued, and an expired token could not be revoked

State: mended.

**How it showed.** A program that had replaced its token 10,000 times within that token's lifetime could not do so again. Nor could anybody else get a token, as for a leaked one or for the provider, although `admin list` showed only one.
And once a leaked token had expired and was forgotten, its revocation failed, so the tokens that the thief had issued with it went on.

**Cause.** [A replaced token was kept](revoked_token_lives_on.md), among the 10,000, so that revoking it again would end a thief's. It was kept only until it expired.

**Fix.** A token that is gone takes no place. Those that were issued with it carry its id, for as long as they last, and revoking that id ends them.
A token carries at most 64 ids. Beyond that the earlier ones become a range, so a thief gains nothing by replacing a token many times.

**Test.** `replaced_tokens_take_no_room_and_revoking_any_of_them_ends_the_last_replacement` and `revoking_a_token_that_has_expired_and_is_forgotten_ends_those_that_were_issued_with_it`, in `crates/rights`.

**Cost.** The range can end a token needlessly: one with over 64 predecessors, when an id between them that is no longer a token's is revoked under the name of one of its issuers. The command lists what has ended. Snapshots have a new format.

**Review.** 300 random histories of 1,000 steps, with issues, expiries, revocations and dismissals, were compared with a model that keeps every token's ancestors. No token outlived root's revocation of an ancestor or the dismissal of an ancestor's holder, and no list grew past 64 ids.
Only tokens with 64 or more ancestors ended needlessly.

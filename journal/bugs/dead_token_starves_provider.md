# Whoever had an expired token could use up its holder's rate

State: mended.

**How it showed.** A stranger sent last year's token of the identity provider as fast as she could. Most of the provider's deactivations then got a 429.

**Cause.** A request was charged to the name on its token before the token was judged.

**Fix.** A token that is not good now is counted apart, under the same name and limit. One count for all strangers would let them keep out an administrator whose appointment the node has yet to apply.

**Test.** The cluster test `a_token_that_has_stopped_working_does_not_use_up_its_holders_rate`.

**Review.** By reading, a good token has the same rate as before. Nothing was found.

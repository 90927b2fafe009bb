# A node that failed while it was sampled ended a load that did not need it

State: mended.

**How it showed.** `verify --duration 390s` with seed 3553500074 broke `Evidence`: "no agent of a wave loaded a part of its snapshot from another". A source was frozen, and the wave's node was killed 1 s later. Both agents then gave up their loads without a word about their source. No answer was stale.

**Cause.** This came with the fix of [slow_source_holds_up_a_start](slow_source_holds_up_a_start.md). An error while sampling the node ended the whole load, so a cache also threw away what a slow but sound source had sent it.

**Fix.** A node that fails its sample counts as no quicker, and is not sampled again. The cache stays with its source for as long as it has the node's digests. The rule of `verify` is unchanged.

**Test.** The cache's `a_slow_source_is_kept_if_the_node_fails_while_it_is_sampled` failed without the fix, and `a_node_that_has_failed_a_sample_is_not_asked_for_another` holds its second half.

**Cost.** None is known.

**Review.** By reading, the count of unread frames stays right after a failed sample, so none of a sample passes for the snapshot if the cache turns to the node later. Each frame of the source must still match the node's digest. Nothing was found.

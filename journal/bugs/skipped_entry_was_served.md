# Servers answered by a very large request that then crashed every node, and was skipped

State: mended.

**How it showed.** Each of 3 nodes was killed whenever its index had just taken in a request of 100,000 grants, as it would be for lack of memory. No node ever finished that entry, and yet a server allowed 102 checks by one of its grants.
`inforce skip` then needed no `--accept-loss`, and said that the entry was never acknowledged. The audit trail had no change for the subject who had been let in.

**Cause.** [The second attempt at very large requests](one_request_holds_the_log.md#the-second-attempt) sent the caches such a request's delta before the node's own index had it.
The entry was committed, but a committed entry can still be skipped (S1), and a node counts it as applied only once it has finished.

**Fix.** That part is undone. A node feeds an entry only once it has applied it, and short commands may again share the batch of a very long one. In the same scene, no check was allowed.

**Test.** The node's `no_cache_is_fed_a_very_long_write_that_the_node_may_yet_die_of`.

**Cost.** A very large request comes into force later by the time that the node's index takes for it, as it did before that attempt.

**Review.** A second reader found the undoing complete, by reading. The batcher and the applier are as they were before that attempt, and a delta reaches the feed only after the node's index and rights have it. [The changed tests](changed-tests/large.md) are sound.
The reader also found a narrower gap that is older than that attempt: a node handed the delta to the feed just before it noted that it had finished the entry. [That is mended too](skip_calls_a_used_entry_unused.md).

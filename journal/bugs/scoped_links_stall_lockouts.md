# A scope's short requests for a link filled the log ahead of a lock-out

State: mended.

**How it showed.** An administrator with a scope of tuples put 120,000 patients in one unit. She then sent each of 3 nodes 100 requests that gave that unit a parent. Each was refused, but her suspension waited for 27 s behind them, in a debug build on a busy machine.

**Cause.** [The limit on what a scope leaves above an object](scope_makes_checks_too_complex.md) takes up to 1,000,000 reads on the log's thread. [Admission](change_admin_stalls_lockouts.md) took such a request for a cheap one, and let in 62 at each node.

**Fix.** A scope's request that may add a userset or a link takes her whole quota, as her `set_parent` does. Admission cannot see the model, so it takes every new tuple for one, unless its user is a `user:…` without a relation.
A model may follow links to that type too, so the ledger gives a request that names only such users 10,000 reads, plus 64 for each change. The suspension now takes 0.5 s in the same scene.

**Test.** The quota and its test gave way to fuel and [the scheduler](../scheduling-writes.md). The cluster test `a_scoped_administrator_cannot_queue_costly_moves_even_by_hanging_up` has the same scene with `set_parent`, and no test has it with a store's links.
The ledger's `a_request_that_admission_takes_for_a_cheap_one_moves_few_objects` holds the lower limit.

**Cost.** In each lane, a node commits one such request of a scoped administrator at a time, so her bursts are slower unless she batches them. That includes plain tuples if her model calls people anything but `user`.

**Review.** A second reader found nothing, by reading.

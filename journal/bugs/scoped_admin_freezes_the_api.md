# An administrator with only a scope froze a node's whole API with short models

State: mended.

**How it showed.** She sent 200 requests of 15 kB with models that she may not write. 10 s later `/healthz`, her dismissal and a deactivation had no reply.

**Cause.** Each model took 1.6 s in the type checker of CEL. That ran on the HTTP runtime's threads, since the body was short, and before her scope was judged.

**Fix.** A model's sender must have the right `change` before it is checked, and the check runs in a fair queue of its own, 2 at a time. Skipping the check for her would not do, since she might gain the right before her entry's position.

**Test.** The cluster test `slow_models_hold_up_no_other_request_and_a_scope_has_none_checked`.

**Cost.** A model that a scope sends is now refused before the log, so the audit trail does not show it, and a repeat by somebody who has lost `change` since gets a 403. A model that waits for 10 s gets a 429.

**Review.** By reading, only a request that is one model waits in the new queue, so no lock-out does. Nothing was found.

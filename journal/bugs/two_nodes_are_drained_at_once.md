# Two nodes of three could be drained at once

State: open, in part.

**How it showed.** In independent testing of a1a4c50e, two operators each drained one node of 3. Both commands said that their node could be stopped, and once both had been, every server refused.

**Cause.** A drain looked only at which nodes ran, and left no trace.

**Fix.** The node that drives a drain tells its peers in each heartbeat, until the drained process has been down or 5 minutes have passed. It says so for three heartbeats before it reports success, so of two drains that begin together at least one hears of the other, and waits.
We did not put the claim in the log. It would then need an entry to end it, and no answer to a check depends on it.

**Test.** The cluster's `of_two_drains_one_waits_until_the_other_node_has_restarted`.

**Cost.** A drain takes 0.3 s longer. Somebody who drains one node and then wants another waits for 5 minutes, or passes `--force`.

**What remains.** The claim is lost if the node that drove the drain restarts. A tester of this fix also lost it by stalling the drained node for 1.3 s, which passes for a restart. No test shows either.

# Two nodes of three could be drained at once

State: mended.

**How it showed.** In independent testing of a1a4c50e, two operators each drained one node of 3. Both commands said that their node could be stopped, and once both had been, every server refused.

**Cause.** A drain looked only at which nodes ran, and left no trace.

**Fix.** The node that drives a drain tells its peers in each heartbeat, until it hears another process of that node, or 5 minutes have passed. It says so for three heartbeats before it reports success, so of two drains that begin together at least one hears of the other, and waits.
We did not put the claim in the log. It would then need an entry to end it, and no answer to a check depends on it.

**Test.** The cluster's `of_two_drains_one_waits_until_the_other_node_has_restarted` and `a_drain_outlasts_a_stall_of_its_node_and_a_restart_of_the_node_that_drove_it`.

**Cost.** A drain takes 0.3 s longer. Somebody who drains one node and then wants another waits for 5 minutes, or passes `--force`.

**Review.** The first fix took 1 s of silence for a restart, so a tester lost the claim by stalling the drained node for 1.3 s. It was also lost if the node that drove the drain restarted. Silence now ends no claim, and the drained node repeats a claim that it has heard of for as long as that lasts.
The next tester drained a node while it was frozen, which left no claim. The claim now names the process that was heard last, as `the_drain_of_a_stalled_node_counts_once_it_is_back` shows. A node that has never heard the drained one still makes none.

**Changed test.** `refusals_as_each_node_fails` used a drain to wait for the caches, and then only froze that node, which is the very sequence that must now wait. It waits until an earlier drain is all that is in the way, and then forces the drain.

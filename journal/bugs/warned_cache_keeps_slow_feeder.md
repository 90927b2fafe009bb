# A late cache kept a slow feeder if the other nodes had failed a moment before

State: mended.

**How it showed.** `inforce-lab verify --servers 4 --duration 390s`, with seed 1161859797, broke `Available` 4,588 times. Five seconds after the leader had been cut off,
another node's links were slowed by 150 ms. A server with no fault of its own was suppressed, and refused for 2.9 s. The machine's load was about 90 on 32 cores.

**Cause.** A cache avoids a node for 5 to 10 s after its feed has failed or lagged, as several do around an election. When the nodes warned it that it was late, it tried only nodes that it did not avoid.
With none left it stayed with the slow feeder until it was suppressed. This was found by reading, and it fits the run's times. Caches do not log their feeder, so **it is not proven to be that run's cause**.

**Fix.** A warned cache passes over only the nodes that it has been late with, that say they are slow, or that it left in the middle of the range that it needs.

**Test.** Warnings and suppression went with [the lease tree](../lease-tree.md). The protocol's `a_slow_nodes_relay_is_left_at_once_and_used_only_once_no_other_answers` demands that caches leave a slow node. In it, the other nodes have not failed before.

**Cost.** A cache that is late by its own fault may change feeders once more for each node that has just failed.

**Review.** By reading, a warned cache changes feeders at most once a second, and goes to the well node that it has avoided longest. That need not be the one that had only failed, so it can take a further warning to get there. Nothing else was found.

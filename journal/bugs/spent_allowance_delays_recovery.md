# A server that has spent its allowance for downloads can take over 5 s to answer again

State: mended by [lanes and a gentle pace](../relay-runtime.md#one-share-for-each-server), with tests in `feed/src/shares.rs`. The rest of this page is from before that.

**How it showed.** In virtual time, a server's 8 private caches have each missed 100 MiB, and their links to one node keep breaking for 30 s. Once the network is sound they need 17 s to catch up, where promise 18 allows 5 s. They refuse meanwhile, and give no stale answer.
On real processes, 8 agents with one name in a crash loop were refused snapshots from their 18th start on, and needed 12 and 18 s.
This had been written down as a limit, but promise 18 makes no such exception.

**Cause.** A node sends each server 8 GiB at once, and then 36 MiB a second for all its caches together, so that one server cannot take the bandwidth that all others need. Broken links and repeated loads count, since a node cannot tell them from an attack.
[An earlier fix](far_behind_server_answers_late.md) keeps a reserve that brings one cache back in time, and so an agent. It does not stretch to many private caches, nor to a snapshot while earlier ones are unpaid.

**What was tried.** `64bd9a5c` gave each node a *surplus* of 512 MiB a second, at which the servers that had spent their allowance took turns. A server in debt paid for a snapshot frame by frame, and was no longer refused one.
The expected failure passed, and the crash loop took at most 2.4 s in 28 starts. No much lower rate would do: 8 caches that each need the 256 MiB that a node keeps must get 410 MiB a second, and a hostile server can replay any recovery.

**Why it was undone.** It let one server fill the nodes' links for as long as it liked, which harms all the others. The old bug harms only the server that had the fault.
The attack ran on real processes, with 3 nodes, 3 healthy agents and a snapshot of about 100 MB. What each node sent from its link port was limited to 1 Gbit/s, with a queue of 20 ms in one run and 100 ms in another.
One server overdrew its allowance, and then asked each node for snapshots on 64 links for 30 s. The machine was busy, and the surplus ran in a debug build, so the first column is there for comparison.

| | with the surplus, before the attack | with the surplus | without it |
| --- | --- | --- | --- |
| the attacker took from each node | | 111 to 114 MiB a second | nothing, while in debt |
| a new, healthy agent answered after | 1.0 and 1.1 s | not within 27 s, in both runs | 3.3 and 3.4 s |
| the longest burst of 20,000 changes | 0.6 and 0.9 s | 3.6 and 2.5 s | 1.2 and 1.5 s |
| the median single write | 23 and 21 ms | 182 and 590 ms | 39 and 52 ms |

No agent that was already answering refused a check. A server that opened snapshots and never read them held no write for over 1.1 s, and a node had at most 565 MB and 37 threads.
With the surplus undone, a debug build gave 1.5 s for the new agent and 0.6 s for the burst, with the shorter queue.
Without the surplus, the attacker does the same harm [while its allowance lasts](one_server_fills_a_nodes_link.md), but in the long run that fills such a link for only 30% of the time.

**What is left to try.** The surplus could give way while other servers load or are late. That has not been built, for two reasons. It would act late, since the attacker's sockets held over 200 MiB at each node, which is nearly 2 s of such a link.
And in a large fleet some server is nearly always late, so the bug would remain there. A fix needs to know that the node's own link is full, or to give each server one share of it however many links it opens.
[Two rules for such a share](one_server_fills_a_nodes_link.md) have since been built and measured. Each made honest, distant servers late, so neither was kept, and the surplus stays undone.

**Test.** The expected failure is now `a_servers_8_private_caches_catch_up_in_time_once_broken_links_have_spent_the_allowance`, in `feed/src/shares.rs`.

**Review.** A second reader made the attack above, and undid the fix. With the surplus, the guarantees called a recovery of over 5 s a limit of capacity if it needed over 2.5 GiB. That came from the surplus's fixed rate, which a faster link would not raise, so it was part of this bug.

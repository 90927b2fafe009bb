# After a power cut amid very large requests, servers refused for over 5 s

State: mended.

Two causes of delay were found and removed. The run that broke the promise could not be repeated, with or without the fix, so it is not proved that they were all that made it slow.

**How it showed.** In [a check from outside](../runs/promise-checks.md), with 5 nodes on 8 cores, the power failed while requests of 250,000 tuples were being sent. All 4 servers then refused for up to 5.9 s, where promise 18 allows 5 s. No answer was stale.

**Cause.** That run was not traced. In later ones, steps came in turn that need not. The 2 s of silence (N4) is not among them, since it holds up vouches and no lease. One, in which servers refused for 4.1 s, went as follows:

| until | step |
| --- | --- |
| 0.3 s | The nodes repaired their disks. |
| 1.0 s | Two nodes had loaded. They did not know that the last large request was committed. |
| 1.9 s | A third had replayed that request too. Only then could a majority vote. |
| 2.4 s | A node led. A Raft that has just started grants no vote for 350 ms. |
| 3.5 s | That leader had applied the same request, which every read index waits for. |
| 4.1 s | The caches had applied it. |

All that time 4 senders repeated their large requests, and a node parsed each one for about 0.4 s only to refuse it. The first that was accepted could enter the log while the caches were still catching up.

**Fix.** A node runs Raft while it loads: it votes and takes entries, but neither campaigns nor is handed the leadership. So the first node to load leads within 50 ms, and all nodes apply the last request at the same time.
A node that is starting refuses a body of over 2 MiB unparsed. Once it grants leases, it holds such a body until the servers that it had turned away have applied its read index, for at most 2 s.

The scenario then ran with 5 nodes on 8 cores of a busy machine, with 2 seeds, and with builds from before and after the fix in turn. These are the times until the last server answered:

| the log ends with | before | after |
| --- | --- | --- |
| grants | 3.6 and 3.8 s | 2.5 and 2.5 s |
| tuples | 4.4 and 4.1 s | 4.4 and 3.4 s |

So all 8 runs kept the promise, and the fix shortened 3 of the 4 pairs. The slowest run took 4.4 s both before and after it, so the margin is as thin as it was. In the slowest run after it, 3.3 s went into loading the snapshot and replaying on shared cores, and 1 s into the caches' applying.

**Test.** The log's `after_a_power_cut_the_first_node_to_load_leads_while_the_others_still_replay`, and `after_a_power_cut_a_large_request_is_not_parsed_until_the_servers_have_had_their_time`. They hold the order of the steps. No test measures the 5 s amid large requests.

**Cost.** A large request can wait 2 s longer just after a node's start. The nodes and then the caches must still each apply the last large request, so the time grows with [its cost](one_request_holds_the_log.md).

**Review.** A second reader did not repeat the measurements. The log's `loading::` tests stop nodes that took entries while they loaded, and send a snapshot to one that is still loading, and nothing was lost.
By reading, the snapshot is verified before Raft starts, a loading node answers no ballot (D10), and neither `status` nor a change of the roster counts it as serving. But [a restore did](restore_returns_while_nodes_load.md).

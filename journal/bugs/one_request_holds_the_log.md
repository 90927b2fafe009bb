# One request at the limits holds the log for over 1 s

State: open.

**How it showed.** On a node with 4 cores and 2 bound stores, 250,000 joins kept other writes waiting for 1.2 to 1.6 s, where 1 s is promised. All that follows such a request waits for it:

| behind requests of 250,000 tuples | measured | promised |
| --- | --- | --- |
| an expiry reaches the servers, with all nodes and servers on 8 cores | up to 1.3 s late with 3 nodes, and 2.4 s with 5 | 1 s |
| a lock-out, where each follower has 1 core, or the agents share the nodes' 4 cores | up to 3.2 s | 2 s |

[A later check from outside](../runs/promise-checks.md), with 5 nodes on 8 cores, saw a small write wait for 4.0 s, an expiry arrive 3.0 s late, and servers refuse for 5.9 s after a power cut amid such requests.
No answer is wrong meanwhile, since [a check that an overdue expiry would change is refused](expired_grant_outlives_leader.md).

**Cause.** A request applies at one position, on the log's one thread. Applying takes about 1.3 s of that time, the way to the log 50 ms, and a cache then needs 0.2 to 0.45 s.

**Fix.** None. Pacing bounds the wait to [one such request](large_requests_queue_up.md). Sending its bytes as small entries first would gain about 3%, because the entry that commits still does the work.
Only staging its application would help, with edges that stay invisible on nodes and caches until a last entry judges rights, safeguards and preconditions again. That is a redesign, and has not been tried. Lower limits would refuse requests that are promised.

**Test.** The fuzzer's `known_issue_the_largest_request_holds_the_log_for_over_a_second` is expected to fail.

**Review.** The expected failure measures the thread's CPU time, so a busy machine cannot make it pass. Refusals behind such requests on crowded machines are now listed with this defect, and no longer as an exception to promise 16.

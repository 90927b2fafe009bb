# After a restore or a forced `init` that was dated too early, servers followed old nodes that returned

State: mended.

**How it showed.** A backup was restored on clocks that were 2 days ahead. It was then restored again, on right clocks, while the server was frozen, and the new cluster acknowledged a revocation.
The server took the new history for an earlier one, and refused. When 2 of the old nodes ran again, it allowed in 104 checks of 104. That broke promise 2.
A server that knew only the new history would have left it for the old one too. So would one that restarted during a hold, even with right clocks, since it had deleted its checkpoint.

**Cause.** Only dates ordered two histories of which neither descends from the other. The fixes to [a restore](restore_after_wrong_clock.md) and to [`init`](init_after_wrong_clock.md) made the dates right more often, but a cache still believed them.

**Fix.** Caches no longer read dates. Each history lists those that it has replaced, and a cache loads only a history that has replaced every other that it has heard of (rule H1). Its disk keeps those while it has no checkpoint.
A history replaces its ancestors, those that servers report at its founding, and those that they report when root confirms, with a release, that the other nodes are stopped. A report alone replaces nothing, since old nodes that return hear reports too.

Raising the new history's date was considered. It would have left a cache that knows only the new history to follow an old one with a later date.

A server that knows nothing of the new nodes still follows old ones that return. That is among [the limits](../../docs/limits.md#failures), with the reason why no rule can help it.

**Test.** The cluster test `of_two_histories_a_server_follows_neither_until_an_amendment_says_which`, in which the earlier restore's clock is ahead, and the server restarts. A founding record has no date, and the protocol's `of_two_histories_neither_is_allowed_until_one_has_replaced_the_other` holds the rule. It replaces the test of dates that the review names.

**Cost.** If no server reaches the new nodes by 4 s after such a founding, servers refuse until [a release](../../docs/nodes.md#when-servers-know-of-two-histories), even with right clocks.
They also refuse until one if nodes return from a history that the present one has never heard of. A release at the wrong cluster, if the operator confirms it, makes servers follow that one. A plain release of a held one [no longer does](stray_release_revives_held_nodes.md).
A server that lies can add up to 16 made-up histories to each release. The list keeps the last 256, and forgetting one can only cause such a refusal.
Lease requests and replies, heads, the nodes' gossip, the log's entries, snapshots and checkpoints changed.

**Review.** A second reader got stale answers in three ways, which are mended: [a forced `init` on few addresses](init_on_few_addresses_lets_old_nodes_return.md), [a release that strays](stray_release_revives_old_nodes.md), and [a checkpoint that comes back](returned_checkpoint_forgets_a_history.md).
By reading, two restores of one backup, the restore of an older one, a lying server's reports and a list that overflows can cause only refusals, which a release ends. The cluster test fails on the binary from before the fix, and both tests of the reports fail without their limits.
A third reader agreed that the refusal cannot be avoided. A server hears the same two histories whichever was founded last, if the clocks were wrong, and the last may have revoked what the other allows. `a_cache_takes_no_history_for_the_right_one_by_its_date` holds the refusal and its end.

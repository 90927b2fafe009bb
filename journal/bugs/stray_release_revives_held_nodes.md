# A release that reached old nodes which were still held made servers go back to them

State: mended.

**How it showed.** It was found by reading. A restore is given up while it is still held, and a second is made on other nodes, which a server hears.
The first restore's nodes run again, and the `inforce release` that is meant for the second reaches them. The server then loaded the first, and ignored the second, whatever that revoked. That broke promise 2 for as long as the old nodes ran.

**Cause.** The release of a held cluster replaced every history that servers reported. [The fix for a stray release](stray_release_revives_old_nodes.md) covered only clusters that were not held.
[Ordering histories without dates](misdated_history_lets_old_nodes_return.md) brought this bug. Before that, the first restore's earlier date kept servers from it, if the clocks were right.

**Fix.** A release replaces a history only with `--other-nodes-are-stopped`, whether or not the cluster is held. Without the flag it is refused while servers report a history that the cluster has not replaced, and the refusal says what to check. So does `inforce status`.
Histories that were reported in time for the founding do not count, even if the entry that replaces them is still on its way.

**Test.** The cluster test `a_release_or_an_amendment_that_strays_to_held_old_nodes_takes_no_server`. With [founding records](../founding-records.md) a release replaces no history at all, so the flag, the exception for the founding and its tests are gone.

**Cost.** A right release now needs the flag if servers know of a history that the backup did not descend from, and none of them reached the new nodes by 4 s after the restore. The release of an ordinary restore needs none. No format changed.

**Review.** A second reader read the fix, and found no way in which a release without the flag replaces a history. One that comes before any server's report still ends the old nodes' hold.
A third ran 3 clusters of 3 real nodes, and sent the old ones about 1,700 releases while they, and the agent, restarted. The agent had missed the first restore, or had heard it, or could still reach the right nodes.
Releases that came in the old nodes' first moments passed, as did all of them while the right nodes served, and none replaced anything. No check allowed, and the way out that `status` names worked.

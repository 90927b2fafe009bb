# A release that reached old nodes made servers follow them, and ignore the restored cluster

State: mended.

**How it showed.** A backup was restored while 2 old nodes of 3 were stalled, with all clocks right. The old nodes ran again during the hold, and the `inforce release` that follows every restore went to one of them.
The new cluster was then released too, and acknowledged a revocation. The server allowed in 48 checks of 48. That broke promise 2.

**Cause.** [The fix that ordered histories without dates](misdated_history_lets_old_nodes_return.md) brought it. Every release replaced the histories that servers reported, and servers report the new one to old nodes too. A held cluster sends no head, so they did not know which had been made from which.

**Fix.** A cluster that is not held replaces nothing unless the operator adds `--other-nodes-are-stopped`. If servers report another history, it refuses a release without that flag, and says that its nodes may be old ones.
Old nodes that were themselves still held were left out at first, and [now do the same](stray_release_revives_held_nodes.md).

**Test.** With [founding records](../founding-records.md) only an amendment replaces a history, and it names the one to keep. The cluster test `of_two_histories_a_server_follows_neither_until_an_amendment_says_which` sends one to the old node. `a_release_or_an_amendment_that_strays_to_held_old_nodes_takes_no_server` sends a release too.

**Cost.** `release` has a new flag, and `POST /v1/release` a new parameter.

**Review.** By reading, only a held cluster or the flag replaced a history at a release, and a release that is refused changes nothing. The held case still gave stale answers, and has [a page of its own](stray_release_revives_held_nodes.md).

# A server went back to the old nodes after a restore

State: mended.

**How it showed.** Two stalled nodes woke after a restore. A server that had moved to the restored history reloaded from them, and allowed what the restored cluster had revoked. The old leader could also make a restored node exit.

**Cause.** Origins had no order, so any other history was a reason to load again, from any node. Raft's messages named no history.

**Fix.** Histories have a generation (H1). A cache ignores nodes and snapshots of an earlier one, and leaves at once for a later one. Rule D8 keeps the nodes apart. For caches, [a list of replaced histories](misdated_history_lets_old_nodes_return.md) has since taken the generation's place.

**Test.** `recoveries::a_cache_never_goes_back_…` and its two neighbours in `inforce-protocol`, and the cluster test `disks::histories::a_server_stays_with_a_restored_cluster_…`.

**Cost.** Lease replies and heads carry the generation. An agent that was given a rehearsal's node follows it, and then refuses the real cluster until its `--node` list changes or its checkpoint is deleted. So does one whose cluster is founded anew at a time that is behind the last founding, which [a restore now avoids](restore_after_wrong_clock.md).

**Review.** By reading, a cache believes a later history only from a node that has heard its leader, so an interrupted founding misleads none. An agent that is given a rehearsal's node, and a founding on a clock that is behind, are among [the limits](../../docs/limits.md#failures), with the reasons.

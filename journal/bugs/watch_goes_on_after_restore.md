# A watch that was resumed after a restore left out changes without a word

State: mended.

**How it showed.** `watch` advised going on with `--after 40`. After a restore, that skipped a revocation and 27 grants.

**Cause.** A position does not say which history it is in.

**Fix.** Exports and watches name their origin, and a watch that is given another origin gets a 410. The client passes it whenever it reconnects, and the command's advice includes it. A position that is given with no origin is refused too, in any history but the first, unless it is 0.

**Test.** The end of the cluster test `holds::a_held_cluster_obeys_only_root_besides_lock_outs_and_feeds_no_server`.
It fails if another origin is believed, and also if only an early position with no origin is.

**Cost.** The API has a new header, `Inforce-Origin`, and a new parameter, `origin`, which a watch from a given position needs on a cluster that has ever begun a new history.

**Review.** By reading, a second reader found two ways in which a position with no origin was still believed: after a forced `excuse` or a skip, and when it was from a history that had been restored from an older backup in between. Both are now refused. The cluster test `a_forced_excuse_ends_the_old_tokens_and_frees_the_workers_of_a_restarted_agent` and the test above show it. The flag that decides this has replaced a position in snapshots.

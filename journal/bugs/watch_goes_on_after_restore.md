# A watch that was resumed after a restore left out changes without a word

State: mended.

**How it showed.** `watch` advised going on with `--after 40`. After a restore, that skipped a revocation and 27 grants.

**Cause.** A position does not say which history it is in.

**Fix.** Exports and watches name their origin, and a watch that is given another origin gets a 410. The client passes it whenever it reconnects, and the command's advice includes it. A position that is given with no origin is refused too, unless it is from before the first restore, where the histories agree.

**Test.** The end of the cluster test `holds::a_held_cluster_obeys_only_root_besides_lock_outs_and_feeds_no_server`.

**Cost.** The API has a new header, `Inforce-Origin`, and a new parameter, `origin`, which a watch from a given position needs on a cluster that has ever been restored.

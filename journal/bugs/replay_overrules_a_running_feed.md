# A repeated request put a source's tuple back behind its running feed

State: mended.

**How it showed.** An independent tester of connectors restored a cluster whose feed had the root token, and so compared while the cluster was held. `apply` then repeated a shift whose row had been deleted meanwhile. After the release a wait succeeded, and the nurse got in.

**Cause.** Root may change a source's tuples while a cluster is held, and nothing told the feed.

**Fix.** From the fifth edition on, every request that a held cluster applies ends all claims, unless it is a feed's own. The feed then compares again. A staged request has only its first change at hand when it commits, so we do not ask whether it has touched a source.

**Test.** `a_running_feed_undoes_what_a_repeat_after_a_restore_writes_behind_its_back`, and two assertions in `a_request_under_an_older_claim_or_cursor_changes_nothing`.

**Cost.** Such a feed starts again several times during an `apply`.

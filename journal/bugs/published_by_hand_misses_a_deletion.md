# A deletion was missed if somebody published its table before it committed

State: mended.

**How it showed.** An independent tester of connectors added a table to the publication by hand, while a deletion was open, and started the feed. The deletion's wait succeeded, and the tuple stayed until the next start.

**Cause.** The stream leaves out what was written before its table was published, and the snapshot did not show it either. The feed locked only the tables that it added itself.

**Fix.** Before its snapshot, the feed waits for the open writers of each table whose publication may be newer than they are. It cannot wait for all writers at each start, since one may be a commit that waits for the feed. It skips them if the source's mark says that an earlier run has followed this very publication, or if the slot's `catalog_xmin` has passed the change. Comparing transaction ids would not do: a writer can take its id after the `ALTER`, and write before that commits.

**Test.** `a_deletion_from_before_its_table_was_published_is_not_missed`.

**Cost.** After a change to the publication, a long writer of a mapped table holds the start up. If its commit waits for the feed, it must be cancelled, and the log says so.

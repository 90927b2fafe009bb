# A block in a new partition blocked nobody, and its wait succeeded

State: mended.

**How it showed.** An independent tester, who worked from other people's reports, made the next month's partition of a table of blocks, and put a block into it. The wait succeeded, and nothing was logged.

**Cause.** The feed looked only at the partitions that its file maps.

**Fix.** Each look at the catalog also walks `pg_inherits` down from every `partition_of`. A leaf that the file does not map fails every wait by its name, is logged, and lets the source's lag grow, so that the alert fires. A leaf counts as mapped if another source publishes it and none of this one's tables, as with a partition for each tenant.

**Test.** `a_partition_that_nobody_follows_fails_waits`.

**Cost.** An empty partition fails waits too. Asking for its size would wait for its lock. To map a new one, the source must still be dropped.

# While one follower's disk hung, the leader's log grew without end

State: mended.

**How it showed.** After 640 MB of writes the leader had 649 MB of log on disk and 820 MB in memory, where a healthy follower had 142 and 255.

**Cause.** An append had no deadline, the follower's keepalives held the link open, and Raft purges nothing that is in flight.

**Fix.** The leader gives up on an append after 10 s, plus 4 s for each MiB in it, but only once a majority has those entries. So a cluster whose disks are all slow commits as before.

**Test.** The cluster test `disks::stalls::a_follower_whose_disk_hangs_ends_its_watches_and_does_not_hold_the_leaders_log`.

**Cost.** A follower that is that slow is sent entries twice, or a snapshot.

**Review.** By reading only, a second reader found nothing: no append is given up on while a majority lacks its entries. The test passes with fixed leases too.

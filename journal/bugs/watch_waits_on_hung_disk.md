# A watch on a node whose disk hung got heartbeats for ever, and no entries

State: mended.

**How it showed.** 25 s after an acknowledged revocation the watch had shown nothing, and had not gone on to another node.

**Cause.** The heartbeat asked only whether a leader was known.

**Fix.** Any wait for the trail fails while the node's disk has stalled. That ends a watch, and refuses a search, so that the client asks another node.

**Test.** The cluster test `disks::stalls::a_follower_whose_disk_hangs_ends_its_watches_and_does_not_hold_the_leaders_log`.

**Review.** By reading only, a second reader found nothing. The test passes with fixed leases too.

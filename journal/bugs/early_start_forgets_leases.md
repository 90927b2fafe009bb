# A node that had waited for its predecessor vouched at once, while that process's leases still ran

State: mended.

**How it showed.** A new process started at another address, and waited 2.3 s for the data directory. A revocation was then acknowledged, and a server whose agent had stalled went on allowing for 1.3 s.

**Cause.** The 2 s of silence of rule N4 began before any lock was taken, and so ran out while the old process still granted leases.

**Fix.** A node locks the empty directory `leases` in its data directory before it makes its grantor, and the grantor's owner keeps the lock. The log's lock would not do, since a node that is stopping gives it up while it still grants.

**Test.** `successors::a_nodes_silence_begins_only_once_it_owns_its_data`, among the cluster tests.

**Cost.** A data directory has one more directory. A restart that overlaps its predecessor vouches up to 2 s later.

**Review.** By reading, the lock is taken before the grantor starts, and is held for as long as that exists. Nothing was found.

# One disk or node of another history overruled a whole cluster

State: mended.

**How it showed.** A disk from a trial was spliced onto the real log (`disk_from_before_init`). A spare machine with a rehearsed restore, merely named in `--peer`, made all members copy its log (`rehearsal_overrules_the_cluster`). An operator's certificate and one empty node were enough to replace a working cluster's state (`operator_cert_replaces_cluster`).

**Cause.** The repair and Raft compared the terms and log ids of logs that had nothing in common.

**Fix.** Rule D8: every disk, watermark, report and connection names its history, and logs compare only within one. A node leaves its history only in the cases that the rule lists. Taking the time as `init`'s term was rejected, since any later trial would then have won.

**Test.** `repair::tests::witnesses`, the simulation's `disasters`, and `histories::a_disk_from_before_init_…`, `…a_rehearsal_among_the_seeds_…` and `…a_leader_of_another_history_…`, all in `inforce-log`.

**Cost.** The data directory's format is now 4, and the messages between nodes have changed. A member with the disk of a later history, or with that of an earlier cluster of 1, waits until an operator empties it.

**Review.** A second reader put the disk of a later cluster on a voter, which [still won beside parked nodes and in a forced excuse](rehearsal_wins_a_skip_or_excuse.md). By reading, no other node leaves its history while that has a majority among its `--peer`s.

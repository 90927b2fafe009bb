# A running leader stopped if its snapshot had become too short to open

State: mended.

**How it showed.** [A test](leader_serves_damaged_snapshot.md) emptied the leader's snapshot for a moment by mistake, while a follower needed it. The leader's Raft stopped with "failed to fill whole buffer", and the test then seemed to hang.

**Cause.** Raft asks for the current snapshot for as long as a follower is behind the log, and takes every error, or a missing file, as fatal. Three more faults lay near it.
A node served a missing snapshot as "none yet", and an older file as the current one, so the node that needed it never came back. And a new snapshot replaced only an older one, so a node that could not commit an entry never mended its own.

The log had in fact stopped, 40 ms after Raft. Nothing restarts a log in that test, so it waited 60 s for a cluster with one stopped and one empty node. A real node exits then, [unless its decision log hangs](stopped_node_hangs_on.md).

**Fix.** Raft gets the snapshot's position from memory, and never opens the file: followers fetch it themselves. Before the file is used for a transfer or a backup, it must exist, stand at that position and pass its checksum.
Otherwise the node takes a new one, at the same position if need be, which needs no leader. A log that has stopped answers its callers at once.

**Test.** The log's `snapshots::` tests empty the file, delete it, replace it by an older one, and empty it where there is no majority.
`a_founding_snapshot_that_is_taken_anew_founds_nothing_a_second_time` covers a new snapshot at the first position of a restored history.
`no_backup_is_made_of_a_snapshot_that_has_gone_bad_since_it_was_written` fails if a backup does not verify the file.

**Cost.** A backup reads its snapshot once more. A node that is still loading or repairing has no state to take a snapshot from, so for it a damaged file is still a damaged disk.

**Review.** By reading, the log is purged only up to a snapshot that was synced, and a new file replaces the old by a rename. A node that crashes before it has replaced a lost file finds its disk damaged, and copies the log from a peer (D3).
The `snapshots::` tests passed 12 runs of 12 on a crowded machine.

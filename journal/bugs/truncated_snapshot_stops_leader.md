# A running leader stops if its snapshot has become too short to open

State: open.

**How it showed.** [A test](leader_serves_damaged_snapshot.md) emptied the leader's snapshot for a moment by mistake, while a follower needed it. The leader's Raft stopped with "failed to fill whole buffer". Holding the file empty for 1 s repeated that in 8 runs of 8.

**Cause.** `get_current_snapshot` in `crates/log/src/engine/applier.rs` passes the error on, and Raft takes every error of the state machine as fatal. Only a snapshot that can be opened is verified and taken anew.

**Fix.** None was tried.

**Test.** No test shows this yet. In 7 of those 8 runs the test hung after the error, so it cannot serve as it is.

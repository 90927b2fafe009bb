# A restore forgets a silent server's session, and misses a healthy server

State: open.

**How it showed.** [An independent test](../runs/holds-and-guard-0.4.md) restored a backup without `--replay`. A paused server had a stuck session that began after the backup. It had been listed as missing, but after the restore the removal of that person was `verified`.
A healthy server, which had a session at the backup and was restarted later, was listed as missing. So every removal was `unverified` until it was struck off. With `--replay` and a whole archive both were right. An archive that ends early should have the same faults for its gap, which was not tried.

**Cause.** [The record of agents](../missing-servers.md) is part of the state, so a restore takes it back to the backup. Only a running agent corrects it, and only for itself. A silent one cannot say that it went on record. One that has stopped cleanly has deleted the file with its name, so its successor has nobody to take off.

**Fix.** Not built. It has two parts.

- A restore that reports a gap would put a stand-in on record, for the servers that it cannot know. Removals would then be `unverified` until an operator, who has checked that each server reports or has stopped, strikes it off. The lost entries exist nowhere else, so only a person can end the doubt. That adds a step to every such restore, and changes the exit code of the revocations that are repeated after it. The runbook, `verify` and the tests of restores must change with it.
- An agent would keep the names of its latest predecessors, and take them off again in each new history. The list must be tied to its machine: a cloned disk would otherwise clear an agent that still runs, which is why the file is deleted today.

Two shorter ways were rejected by reasoning. Emptying the record at a restore cures the false alarm, but forgets more open sessions. Letting any agent clear its server's name lets one pod speak for another.

Until then, after a restore with a gap, stop the applications of any server that has not reconnected. Strike off a missing server whose agent has restarted since the backup.

**Test.** The cluster's `known_issue_a_restore_forgets_a_silent_server_whose_session_began_after_the_backup` and `known_issue_a_restore_misses_a_healthy_server_that_has_restarted_since_the_backup`.

# A restore forgot a silent server's session, and missed a healthy server

State: mended.

**How it showed.** [An independent test](../runs/holds-and-guard-0.4.md) restored a backup without `--replay`. A paused server had a stuck session that began after the backup. It had been listed as missing, but after the restore the removal of that person was `verified`.
A healthy server, which had a session at the backup and was restarted later, was listed as missing. So every removal was `unverified` until it was struck off.

**Cause.** [The record of agents](../missing-servers.md) is part of the state, so a restore took it back to the backup. Only a running agent corrected it, and only for itself. A forced `excuse` loses entries in the same way. Even a seal does not help, since agents go on record after it.

**Fix.** One rule: a history that may lack entries believes nothing of the old record. It begins with one stand-in, `unknown-servers`, which is missing until an operator strikes it off. Running agents go on record anew, as they did before. The lost entries exist nowhere else, so only a person can end the doubt.

The first fix spared a cluster without holds. An agent with leave to hold said so in the log, and a backup that knew of none got its stand-in only with the first such agent. That left a false `verified`: the backup was from before any server had that leave, and all such servers were silent.
Nothing in such a backup, nor anything that the new nodes hear, differs from a cluster that never had holds. Leave is in certificates, which are issued offline and listed nowhere. So now every restore gets the stand-in, and the agents' statement of leave is gone.
A backup of 0.3 has no record at all. It gets the stand-in when the version rises, if the cluster is still held, and that rise waits for no trial.

| option | verdict |
| --- | --- |
| Only empty the record. | It cures the false alarm, and forgets more open sessions. |
| Keep the record beside the stand-in, and have each agent clear its predecessors again. | The list must be tied to a machine, or a cloned disk clears an agent that still runs. The operator's word covers those servers anyway. |
| **A stand-in after every restore.** | Chosen in the end, since it has no gap. We first turned it down because a cluster without holds pays too. |
| A stand-in only if the backup has had a session. | It misses the test's own case, a cluster's first session. |
| A stand-in for each server, which any of its agents clears. | One pod would speak for another, and a server that joined in the gap has none. |

The stand-in was agent 0 at first, which is also the simulation's first agent, so that one was always missing.

**Cost.** Every restore and excuse has one more step, which `restore` prints, and the removals that are repeated before it are `unverified`. A server that was missing at the backup is no longer listed by name.

**Test.** The cluster's `a_restore_verifies_no_removal_beside_a_silent_server_whose_session_began_after_the_backup` and `a_restore_misses_no_healthy_server_that_has_restarted_since_the_backup`, and `nor_does_it_if_the_backup_is_from_before_any_server_could_hold`. The state has `lost_entries_leave_a_stand_in_even_if_no_agent_was_ever_on_record`.

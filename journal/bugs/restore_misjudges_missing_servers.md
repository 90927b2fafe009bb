# A restore forgot a silent server's session, and missed a healthy server

State: mended.

**How it showed.** [An independent test](../runs/holds-and-guard-0.4.md) restored a backup without `--replay`. A paused server had a stuck session that began after the backup. It had been listed as missing, but after the restore the removal of that person was `verified`.
A healthy server, which had a session at the backup and was restarted later, was listed as missing. So every removal was `unverified` until it was struck off.

**Cause.** [The record of agents](../missing-servers.md) is part of the state, so a restore took it back to the backup. Only a running agent corrected it, and only for itself. A forced `excuse` loses entries in the same way. Even a seal does not help, since agents go on record after it.

**Fix.** One rule: a history that may lack entries believes nothing of the old record. It begins with one stand-in, `unknown-servers`, which is missing until an operator strikes it off. Running agents go on record anew, as they did before. The lost entries exist nowhere else, so only a person can end the doubt.

A cluster without holds must not pay for that, but leave to hold is in certificates, which the log never saw. So an agent that has it now says so when it starts, and the first to do so takes one entry. If the backup knows of none, the stand-in is owed, and goes on record with the first such agent.

| option | verdict |
| --- | --- |
| Only empty the record. | It cures the false alarm, and forgets more open sessions. |
| Keep the record beside the stand-in, and have each agent clear its predecessors again. | The list must be tied to a machine, or a cloned disk clears an agent that still runs. The operator's word covers those servers anyway. |
| A stand-in after every restore. | No gap at all, but every cluster gets exit code 3 for the revocations that it repeats in a disaster, although most have no holds. |
| A stand-in only if the backup has had a session. | It misses the test's own case, a cluster's first session. |
| A stand-in for each server, which any of its agents clears. | One pod would speak for another, and a server that joined in the gap has none. |

The stand-in was agent 0 at first, which is also the simulation's first agent, so that one was always missing.

**Cost.** Where servers may hold, a restore has one more step, and the removals that are repeated before it are `unverified`. A server that was missing at the backup is no longer listed by name. A cluster that was restored, and later gets its first server with holds, has to strike off the stand-in once.
What remains is a backup from before any server had that leave, while all such servers stay silent. The nodes then know of no holds, and the receipt has no `holds` field.

**Test.** The cluster's `a_restore_verifies_no_removal_beside_a_silent_server_whose_session_began_after_the_backup` and `a_restore_misses_no_healthy_server_that_has_restarted_since_the_backup`, and the state's `lost_entries_leave_a_stand_in_once_a_server_has_leave_to_hold`.

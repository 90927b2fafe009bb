# A clean restart of an agent ends its sessions

State: open.

**How it showed.** Every upgrade of an agent disconnects the users who have a session open on that server, although their access has not changed. Their holds end as `not_current`.

**Cause.** A hold lives in the agent's memory, and its stream ends with the process. That errs on the safe side.

**Fix.** None yet. [A patch](../attempts/sessions-outlast-a-restart.patch) has one for the agent and every SDK. It compiles, but **none of its tests has been run**, and neither the simulation nor `verify` knows of it.
The application keeps its sessions, and takes each hold again from the next agent. Meanwhile a *placeholder* on the log's record makes the server missing, so no removal is `verified`.

| question | the patch | the other ways |
| --- | --- | --- |
| Will another agent follow? | SIGINT says so, and the unit sends that for a restart. | SIGTERM cannot tell. To assume it would keep sessions open after every stop, and leave each server missing that is stopped for good. An agent of 0.3 ignores SIGUSR2, so a new unit could not restart it. |
| Who remembers the holds? | The application, which has its requests. The agent's file has only ids. | A file of the holds, with a sift of the log since, would also end a session whose access was taken away and given back. It needs a format for every kind of question. Passing the sockets on would spare the SDKs, but nobody could send their heartbeats. |
| How does a write in between know? | The placeholder is missing from its entry on. | An agent that just stays on record is at first only unheard. Leftovers would spare other people's removals, but nodes forget them after 10 s. |

Two costs must be weighed first. Promise 20 says that an unheard server's holds are revoked within 2 s, and no agent that is away for longer can keep that: the patch says 35 s for a restart.
And everybody's removals are `unverified` while any agent with sessions restarts, which is much of a large fleet's upgrade.

**Test.** `known_issue_a_clean_restart_of_an_agent_ends_its_sessions`.

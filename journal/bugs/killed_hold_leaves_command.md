# A killed `inforce hold` left its command running

State: mended. 0.3 has it.

**How it showed.** `inforce hold` got SIGKILL, as from the kernel when memory is short. Three seconds later a revocation exited with 0, and the command still ran.

**Cause.** One process had the hold and ended the session. The agent takes the sessions of a process that has exited for ended.

**Fix.** A second process, `hold-keeper`, stands between it and the command. Both adopt orphans, and whichever survives ends the session. The keeper leaves the process group, so `timeout -s KILL` and a shell's `kill -9 %1` spare it, and its name is not `inforce`. The command also asks the kernel for SIGKILL at the keeper's death. Both settings are made by the program itself, started again under another name, so they need no `unsafe`.

| not chosen | why |
| --- | --- |
| only the kernel's signal at a parent's death | It reaches no grandchild. |
| a namespace of process ids | It needs privileges or a user namespace, which breaks `sudo`, and it changes the ids that the command sees. |
| a control group | Few users may make one, and nothing empties it when its maker dies. |
| both processes send SIGTERM to all | Many programs take a second SIGTERM for an order to skip their tidying. So `inforce hold` signals only the keeper. |

If both processes are killed at once, what the command has started survives. Only a supervisor's control group covers that.

**Test.** `a_killed_hold_takes_its_command_and_all_that_it_started` kills `inforce hold`, its group, the keeper, and both. It failed at the first without the fix.

**Cost.** One more process for each session, and two more starts of the program.

**Review.** The keeper gave the command half of `--close-within` even when `inforce hold` had died. If that had been stopped and revoked before it was killed, the agent forgot the session at once, and the command worked for 0.5 s after a `verified` repeat. An orphaned keeper now kills at once. A gap remains of the time that this takes, which was about 10 ms. `the_command_of_a_killed_hold_is_killed_at_once` failed without the fix.

# On a starved machine, a leader that had lately restarted applied nothing for 7 s

State: open.

**How it showed.** A checker outside the project sent staged requests while members failed. It ran an unoptimized build of `2046c189` on 4 cores that other runs shared, at a load of 135 on 32. No write succeeded for 7.1 s, and no answer was wrong.
The leader's `in_force` stood still while its `status` answered within 10 ms, and the followers and servers applied 150 more entries. That leader had restarted 15 s before. A follower was cut off from 1 s into the stall to 1 s before its end. The checker recorded no stall of the disk.
In another run a leader stood still for 2 s, 10 s after its start. Its thread `log-machine` then slept on a futex, while `audit` and `receipts` were runnable.

**Cause.** Unknown. Once a replay's receipts are finished, `try_flush` has the machine's thread wait until the trail's thread has written everything, and that thread runs at a lower priority. That would fit both runs, but no stack shows it. The full backlog of the trail would fit too. Release 0.3 has both waits.

**Fix.** None yet.

**Test.** None.

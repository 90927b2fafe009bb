# On a starved machine, a leader that had lately restarted applied nothing for 7 s

State: mended. A start after two kills can still be slow.

**How it showed.** A checker outside the project sent staged requests while members failed. It ran an unoptimized build of `2046c189` on 4 cores that other runs shared, at a load of 135 on 32. No write succeeded for 7.1 s, and no answer was wrong.
The leader's `in_force` stood still while its `status` answered within 10 ms, and the followers and servers applied 150 more entries. That leader had restarted 15 s before. In another run `log-machine` slept on a futex, while `audit` and `receipts` were runnable.
A release build of `1598ff51` did the same for 5.1 s, 26 s after a restart. And in 2 runs of 4, a node that had been killed again soon after a restart took 30 and over 80 s to load.

**Cause.** A replay takes a minute of the log in about 3 s, and leaves the receipts and the trail of its staged requests to other threads. Those read a pinned state, and so pass over every later change to the same names. Their cost thus grows with the square of the lag: 40 to 47 s of CPU time for the receipts, and 5 to 9 s for the trail.
When the receipts were at last done, `try_flush` had the machine's thread wait until the trail's had written everything. That thread gives up the node's raised priority, so beside busy threads that keep it, it gets a tenth of their share. No stack of the stall was taken, but a test shows the wait.
Until all that work is done, a kill counts as a failed replay (S1). The next start then waits for the same work around each suspect entry, which made the long loads. Release 0.3 has both waits.

**Fix.** We looked at every place where a thread gives up its priority.

| what a write could wait for | now |
| --- | --- |
| the trail's thread, at the end of a replay | `try_flush` reads how far the trail is written, and never waits |
| the same, when 256 MiB are unwritten or an entry is isolated | the waiting thread gives it the priority back meanwhile |
| the lock of that backlog | the trail's thread takes it only when the backlog is full |
| a minute of receipts, when an entry is isolated | one that nobody has begun is given up once the log is 10 s and 8 deferred receipts past it |
| the lock of the receipts, held at the usual priority | that thread gives its priority up only while it works out the receipt of over 2 MiB |
| the state's lock, held by a dry run, and a thread of the reverse index that inherited its priority | a dry run forks the state at the node's priority |

With these, the checker ran its 4 seeds again on 4 cores, and no leader stalled.

**What remains.** We did not bound the trail's lag. Every replay would then wait for the trail, and servers wait for the replay. So an isolated entry still waits for all of the trail before it.
In one of those runs, 5 nodes filled the 4 cores, and one was killed inside an entry 25 s after an earlier start. It was not ready 30 s later, while the others served. Its stacks show `Marker::attempt` waiting for the trail's thread, which was passing over later changes.
A start that has suspects ahead could flush after every batch, which would keep the lag short. That was not tried.

Two locks are still held at the usual priority, for a few instructions: that of the sealed keys, once in each snapshot, and that of a relay's window, by the thread that keeps its copy of the state. A node that loads a snapshot also waits for threads of the usual priority, but takes no write meanwhile.

**Test.** `the_end_of_a_replay_does_not_wait_for_the_trail`, `the_thread_has_its_priority_back_for_as_long_as_the_machine_waits_for_it` and `a_receipt_is_given_up_only_when_it_is_both_old_and_behind_many`. The second needs the right to raise a priority, and shows nothing without it. The changes to the three locks have no test.

**Cost.** A retry of an old request may get `receipt_unavailable` from a node that has lately replayed it. A node that is killed after only one batch of new entries may count that run as a failed replay, and 3 of those in a row make the next replay take its entries one at a time.

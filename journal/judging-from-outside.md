# Judging a run from outside

**Decision.** `inforce-lab verify` records what real clients send and get while processes fail. A checker that shares no code with the product judges
the record. Workers are told of each acknowledged position, so "after the acknowledgement" needs no common clock.

**Status: stands.**

The checker and `inforce-lab verify` were written from the promises and the documents, without reading
the implementation. Three problems shaped them.

## What "afterwards" means

Promise 2 is about checks that start after an acknowledgement.

| option | why not, or why |
| --- | --- |
| Timestamp everything and search for a linearization | The search does not scale to millions of checks a second, and servers may rightly disagree about a change in flight, so checks are not linearizable to begin with. |
| Timestamp everything and compare clocks | Works on one machine only. Clocks on two differ by more than the window in which an early acknowledgement shows. |
| **The administrator tells the workers** | A worker records the highest position that it had been told of before it asked. No clock is involved. |

Every answer names its position, so the search disappears: an answer must be right for its position,
and that position must be at least the one told. The product reports the position itself, but a lie
does not help it: a stale answer under a fresh position is a wrong answer for that position. It also
makes every check a witness against early acknowledgements, not just those about the changed grant.

Telling 9,600 workers of 500 changes a second by socket would be 4.8 million messages a second. So
a few workers are woken by wire, which gives the tightest race, and the rest read a small file in memory.

## Knowing every right answer

Keeping the whole state for each of a million positions is too much, and replaying it beside the
checks would tie thousands of files to one cursor. Instead the world is many small wards with exactly 128
questions each. The right answers of a ward at a position are one word, each worker's file is judged
by itself, and the model can be as naive as it likes. The price: no subject here holds many grants.
The index's own tests have to cover those.

No client learns the position of an expiry. The model keeps the grants that are surely there and
those that are possibly there; more grants never allow less, so the two give bounds on each answer.

## Rules about time on a busy machine

"One lease at most" and "no refusal" are false on a machine that gives a process no core. Slack
large enough for the worst stall would also hide a write that waits two leases. The limits
were fixed before the first run instead, and bystander threads measure what the machine withheld.
The union of all cores' stalls would excuse nearly everything on a busy 32-core machine, so only the
worst single core counts, and a run in which everything was excused fails for want of evidence.

## Does it notice anything?

The first run found a real fault (expiries were not yet appended), but passing runs say little about
a checker. So six of the weakenings were built into the binary, unread, and each got one
four-minute run on four servers, on a busy machine.

| weakening | stale answers that the checker reported |
| --- | --- |
| one vouch for a majority | 6,178 |
| a closed connection taken as leaving | 5,247 |
| a lease counted from receipt | 491 |
| no floor | 147 |
| no silence after a start | **none**; then 9,060 in one minute, with a new fault |
| a gap in the feed stepped over | **none** |

I had guessed that restarting nodes and cutting off servers side by side would meet the need for
silence by chance. It takes three steps within one lease, so the saboteur now plays them on purpose.
The last one is left to the simulation; my guess is that a TCP stream never has the gap.

## A fault that did not fire

One run in about twenty failed because "wipe a server's disk" found nothing to wipe. That run's folder was not kept, but its list of
faults shows that the same agent had been killed 2.1 s before. Under `strace`, in 50 s of killing agents and nodes, agents unlinked their
checkpoints six times, each within 0.2 ms of logging a reload, and each 0.1 to 1.3 s after a start from a checkpoint that the nodes' log no longer reached.
The disk then had none for 43 to 501 ms. The harness had looked at the disk, and only then stopped the agent.

| option | why not, or why |
| --- | --- |
| Start the agent again within the same fault (3c31c69, reverted) | It excuses refusals for longer, and passes an agent that loses its checkpoint whenever it stops. |
| Kill the agent while it is frozen for the look | No race, but no longer a test of what a polite stop leaves behind. |
| **End the fault, await recovery, begin another** | Only if the agent logged a reload after the look, and twice at most. Waiting for a checkpoint, 5 s at most as before, is now outside the fault too. |

I had assumed that the agent logs after it unlinks. The trace shows the opposite, so no look is taken while a reload is under way.
A build that waited for the unlink on purpose met the race four times in 100 s, and each second try fired.
A review found my first version weaker than the old test: it waited 30 s for a checkpoint, and in a rollback did so with refusals excused.

The other two faults on checkpoints had the same race, and two more: a draft was taken for a checkpoint, and a rollback could keep an empty disk as
its past. The faults on nodes' disks kill before they look, and the rest do not depend on what a disk holds.

## A load that was not offered

A run of 1,200 servers that asked for 500 writes a second had 280 acknowledged, and passed without a word. The loop was not closed, and had
senders enough. But it skipped every write that it woke late for, shared a task with the saboteur, which blocks to start and kill
processes, and made up nothing while 1,000 were waiting. It now has a task of its own and skips nothing, four seconds' worth may wait, and the checker
fails a run that fell short. With 100 servers of 8 workers for about 30 s, once each, on 12 cores at a load of 34 to 86:

| faults | sent before | sent now | due now | now over 100 ms late |
| --- | ---: | ---: | ---: | ---: |
| reset connections | 12,033 | 15,086 | 15,086 | 0 |
| waves of caches | 10,722 | 15,378 | 15,380 | 0 |
| kill a majority | 11,169 | 16,846 | 16,846 | 164 |

Fewer are acknowledged than sent, by design: one in twenty has a precondition that fails, and some are given up after `not_applied`.

## A wait that was the administrator's own

Seed 1355379880 failed `Wait` on cores that it shared with compilers. Twice, the attempts through one node of five stood still for over half a second, in both directions, and
then came back in a clump. No bystander saw a stall that long. We took it for the node's fault, and guessed wrong twice:

- **Its table of open files was growing.** In a process with threads each doubling blocks the caller, for 16 to 40 ms here. But a node inherits a large table from `verify`, and never filled it.
- **It was slow to start a thread.** With `clone` delayed by 600 ms under `strace`, a node's API does fall silent. But on the loaded machine the slowest start that we saw took 17 ms.

Busy loops brought the pattern back, and temporary logs showed that the nodes' handlers finished on time: the replies were up to 710 ms on the way. In a trace of the scheduler no thread of a node waited over
52 ms for a core, and the administrator's waited up to 209. It has one HTTP/2 connection to each node. Downloading an export wakes that connection's task, which the runtime may
queue behind the task that woke it, in a slot that no other thread takes from. That task then parsed the export, which took up to 530 ms on a starved thread.
The failed run's record agrees: an export was recorded between 188.630 and 188.689 s and the next between 189.581 and 189.592 s, and the clumps came at 188.734 and 189.592 s.

The export is now parsed on a thread of its own. To be sure, we added a sleep of 500 ms to the parsing, and made three runs of 40 s each way, without the busy loops:

| parsed | attempts held on the way for over 250 ms | longest wait, ms |
| --- | --- | --- |
| in the task | 32, 51, 86 | 542, 541, 528 |
| on another thread | 0, 0, 0 | 60, 76, 65 |

No test keeps it so, since only some exports catch the connection in that slot. We have no evidence that it explains [the failure on separate machines](runs/real-machines.md#faults).

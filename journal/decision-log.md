# The decision log

**Decision.** Each process records its checks in buffers of its own, which its own thread writes to its own file. A check never waits for the log:
when the buffers are full, lines are dropped and counted.

**Status: stands.**

Auditors ask who was allowed to open a chart. The audit trail has only changes, and nearly every check is answered inside an application's
process, where no server sees it. The record had to cost a check at most 1 µs, never block one, and admit what it loses.
[The user's page](../docs/decision-log.md) has the format.

## Who writes the lines

Only the last option was built and measured. The others were rejected by argument.

| option | why, or why not |
| --- | --- |
| a `write` for each check | a system call for each check, and a stalled disk stalls the application |
| a ring in shared memory, which the agent drains | survives a killed worker, and the agent could count every drop. But workers map the region read-only, one could forge or wedge another's lines, and a handle with a private cache or only neighbours has no agent |
| one file for all processes, rotated under a lock | a worker that is paused with the lock holds up every other's log |
| **buffers in each process, its own thread and its own file** | chosen. The price: a killed process loses 100 ms uncounted, and a worker's drops are not in the agent's metrics |

A check formats its line straight into 1 of 32 buffers, and moves on to the next if `try_lock` fails. A binary record would be cheaper for the check,
but needs a second format and a decoder. Files are numbered by the first free lock and not by process id, or each short-lived process would leave one behind for ever.
A forked child notices the fork by the wiped page that the reader already uses, so no check calls `getpid`.

## What it costs

Measured with the Rust baseline of `cargo xtask overhead`: release builds taking turns, 41 runs of 20,000 checks back to back, in 2 series.
The machine was busy (a load of 30 to 40 on 32 cores), so the figures are rough. They are the median nanoseconds added to the build before this change.

| names | a check before | log off | log on | log on, worst tenth of the runs |
| --- | --- | --- | --- | --- |
| 12 to 20 bytes of ASCII | 410, 358 | +1, −9 | +706, +519 | +844, +731 |
| mail addresses and UUIDs | 372, 413 | +1, −28 | +523, +548 | +734, +713 |
| not ASCII | 352, 443 | −8, −5 | +593, +645 | +1,022, +903 |
| 3 names of 256 bytes | 983, 930 | +37, +30 | +887, +979 | +1,397, +1,901 |

The last row flatters the log: at 500 MB/s the writer fell behind, and in the first series it dropped, and counted, about 8,000 of each 20,000 lines.
Names that long probably miss the 1 µs. A worker that checks rarely, with cold caches, was not measured. A process's first check also starts the thread.

## Each check once

Recording in `check_many` looked like enough, and was not. Python and Go first try without blocking, and every SDK polls for a wait of the caller's
choice, so one refusal would have made dozens of lines. Those attempts now say that they will be repeated (`Cache::attempt`, `INFORCE_POLLING`).

A neighbour sees the same check as the worker that asks it. A header that told the neighbour to skip the line would let any client probe unseen.
So the header only renames the event to `fallback`.

## On the nodes

Reads could have been entries of the audit trail, and so hash-chained. But then a stranger's failed sign-in would write to the replicated log.
The lines stay local instead. Failures have their own files and a rate limit, so a flood can neither fill the disk nor rotate the record of an export away.
A flood can still crowd out another stranger's line, which is then only counted.

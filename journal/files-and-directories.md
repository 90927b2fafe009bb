# Files and directories

**Decision.** One crate replaces files atomically and locks data directories. A checksum covers all the parts that must belong together. An abandoned
region gives its memory back even while a worker still maps it.

**Status: stands.**

**The problem.** A review found that 2 agents with the same `--data` could leave a checkpoint whose head was newer than
its state. The agent that loaded it never fetched the revocations in between. Three things had to go wrong together:
no lock, a draft with a fixed name, and a separate checksum for each half. Write-then-rename existed in 7 copies,
of which 3 had a fixed draft name and no sync.

## One way to replace a file

| option | verdict |
| --- | --- |
| the `atomic-write-file` crate | Does not give the draft's path, and a backup must be verified before it gets its name. Has no unsynced commit, which an import's bookmark wants. |
| a thin layer over `tempfile`, which 4 of the copies used already | Chosen: `inforce-files`. |

Locks are `flock` on the directory itself, which works on a read-only disk and leaves no file for a cleaner to delete.
A directory that an operator names keeps its mode, since it may be `.` or `/tmp`. The files in it are private regardless.

## What each checksum vouches for

| stored | checksum | was it bound? |
| --- | --- | --- |
| checkpoint | 1 for the head, and a chain over the state's frames | **No.** Now 1 covers the whole file. |
| node snapshot, backup | 1 over the mark, the header and the state | Yes, but `restore` verified the file and then read it again. It now verifies once more, against the checksum that it first saw, before the cluster is founded. |
| shared snapshot | the node's hash of each frame, in order, from the head on | Yes |
| audit volume | the hash chain, whose end is in the replicated state | Yes |

A private cache stores nothing, and so has nothing to lock.

## A region that somebody still maps

A handle moves to the next region only when a check is refused, so a process that makes no check kept the old one.

| option | verdict |
| --- | --- |
| map at the first check | Misses a master that checks once before it forks. |
| a thread in each worker that drops old mappings | Threads do not survive a fork, and the library starts none. |
| truncate the old file | A reader in the middle of a check would die of SIGBUS. |
| raise the horizon, then punch a hole over all but the header | Chosen. A check is unchanged: it already reads the horizon last, and throws away what it read from reused memory. |

Two costs. A checkpoint that is being written from the region reads zeroes, so it too looks at the horizon before it is
committed. And a worker that was paused in the middle of a check faults a few pages back in, which is a SIGBUS if
shared memory is full to the last page at that moment.

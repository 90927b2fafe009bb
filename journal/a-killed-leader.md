# The wait when a leader is killed, and when it returns

**Decision.** A second process shares a node's memory, so that a dead node's sockets close before that is freed. And a node that is still loading turns writes away at once if another node listens to it.

**Status: stands.** The code is in [heir.rs](../crates/index/src/heir.rs) and [returning.rs](../crates/node/src/write/returning.rs).

## The problem

At 5,000 writes a second, p99 was 108 to 220 ms after the leader was killed, and 260, 261 and 262 ms after it returned. [Neither was better than in 0.3](runs/new-loop-and-storage.md#storage-and-writes). Both were constants of ours.

**The 260 was `START_TIMEOUT`.** We first suspected the clients' patience, which is also 250 ms, but that benchmark's clients have none. A starting node was meant to refuse at once while another serves. It looked for that other node in the roster, which is part of the state that it was loading. So until then it knew of nobody, and held every write for 250 ms.

**The 220 was the 200 ms of silence** after which followers replace a frozen leader. They have a quicker way for a dead one, which begins when its connections close. But Linux [first frees its memory](bursts-and-retries.md#a-leader-that-dies-slowly), which took longer than the silence from a few million grants on.

## A node that is loading

| option | verdict |
| --- | --- |
| Never hold a write | After a power cut, all clients' retries would take the CPU from loading. |
| Ask the log who leads | It knows only once its disk has been read and verified, which takes seconds for a large state. |
| Dial the seeds for their heartbeats | A node need not have seeds. |
| **Take a node that dials for our vouches as a sign** | It has found us in a state of its own, and so is further on. It dials every 50 ms, so that is the longest hold. |

After a power cut, the first node to load now holds the writes, and the others pass them on to it. A hold also ends within 10 ms of the first lease, where it used to last its full time.

## A node that is dying

| option | verdict |
| --- | --- |
| A shorter silence | It would depose leaders that only stall, and a client without probes would still wait for the kernel. |
| Huge pages, which are freed 30 times as fast | They are not always to be had, and [have other costs](a-full-pipeline.md#huge-pages). |
| A watcher that wakes on a robust futex, and shuts the sockets down | It needs every socket's descriptor, and would have to be sure that all threads have ended. |
| **A process that shares the memory and no files** | The kernel then only drops a reference. The sockets and the locks close in their usual order, after the last thread has ended, so N4 is untouched. |

The heir is made before the node opens anything, and sleeps on a pipe. It ends by itself when that closes.

## Figures

`inforce-lab bench writes peak --grants 6000000 --length 6s --rate 2000 --servers 2`, once for each build, on 5 cores of a machine with a load of about 100. The two changes act in different spans, so each row is one change by itself.

| p99; the longest wait, ms | `79a578e2` | now |
| --- | --- | --- |
| usually | 26; 65 | 36; 85 |
| the leader is killed | 248; 286 | 41; 70 |
| it returns | 281; 309 | 48; 68 |

By reading, what is left is the lease of the dead node's relay, which the others must wait out, beside an election of about 20 ms.

## Limits

- It gains nothing if the heir is killed too. The kernel does that when memory runs out, and so does a SIGKILL to a whole container or unit. A frozen leader, or one whose machine is lost, still takes the 200 ms.
- `ps` shows a node's memory twice, the second time as `memory-heir`.
- A node that starts afresh after its machine may have been reverted leaves its last heir as a zombie, until it ends itself.

## Review

A model that wrote neither file read `heir.rs` and `recycling.rs` at `1598ff51`, and looked at the heir of a node under `verify`. It found nothing to mend.

| question | finding |
| --- | --- |
| Is the heir sound? | It has a stack of its own, aligned and never freed, and neither allocates nor locks. Only a failing system call would touch the node's memory, by `errno`. A filter that forbids `prctl` could cause that once, at the start. Neither the units' filter nor a runtime's default does. |
| Which descriptors does it keep? | The pipe, and what the node's own parent passed on. It had no socket and no file of the disk. So a lock that a wrapper such as `flock` hands down lasts until the memory is freed, as it did without an heir. |
| Can a mapping keep a lock? | It could, since a mapping keeps its file open. A node maps only its program, its libraries and a memfd. A test restarts a node beside a stopped heir, and would fail if the disk's lock were mapped. |
| Signals | It blocks all that can be blocked, and has none of the node's handlers. Being stopped and continued restarts its `read`. |
| Can it outlive the node for long? | Only while somebody keeps it stopped. The pipe's other end closes at `exec` too, and a node starts no child that could inherit it. None was left over after the kills of `verify`. |
| systemd, by reading | It ignores the SIGTERM to the unit, and ends with the node. The restart waits until the memory is freed, as before. |
| Containers, by reading | A first process closes its files before the kernel kills the rest, so the gain stands. Where the node is not the first process, and that one reaps no orphans, each end of a node leaves a zombie. |
| Is the allocator sound? | Every path rounds a layout alike, `realloc` stays in place only within one size, and zeroed blocks never come from a stack. Two instances would mix their blocks, as its comment says, and the program has one. |
| Does it leak? | Only if a recycling thread ends. A runtime's workers would after `block_in_place`, which the product never calls. |

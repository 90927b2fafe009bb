# What a turn costs a cache

**Decision.** One thread takes a whole turn: it waits on its own epoll, reads, applies, publishes and answers. It asks for a time slice of 0.1 ms. Handshakes, long deltas and checkpoints go to other threads.

**Status: stands.** A turn costs a third less than before, and still far more than the lean probe's.

## The problem

A cache wakes with its code cold, so a message costs about as much as the code that it touches. It passed through two tasks, two channels and the runtime's scheduler, and each lease set a timer and woke a futex.
A probe had put a message and its report at 54 µs for both ends with one blocking thread, and at 75 on tokio.

## Before and after

Release builds ran `inforce up --servers 100` alternately, while 24 writers sent single grants. The figure is the CPU time of all the agents' threads, divided by their calls to write.
**Other work kept the 32 cores at a load of 140**, so only the comparison means much.

| | 0.1 | now |
| --- | --- | --- |
| µs for a message, in 3 runs | 141, 138, 138 | 94, 94, 91 |
| system calls for a message | 3.9 | 3.0 |

At a load of 13 and with 200 agents, 0.1 took 119 µs. The changes below were made together, and none was measured by itself.

- The thread reads and writes its sockets itself, and no task or channel is on the way.
- The wait's own timeout has replaced a timer, which had to be set anew for each lease.
- A new deadline wakes the futex only if the last had passed, since no check can be asleep otherwise.
- One link carries ranges, grants and requests, and one message is both the report and the next request.

## What is left

| share of an agent's CPU time | % |
| --- | --- |
| the kernel, of which switching to the thread is 18 | 44 |
| the product's own code, with TLS and the allocator | 49 |
| libc and the clock | 7 |

No function of the product takes over 6%. **The path was meant to allocate nothing, and still does**, at a cost of about 5%: rustls makes a buffer for each record, and decoding a range and applying it make more.
So even a cache with no code of its own would cost 40 µs on that machine. A large gain can come only from [fewer turns](the-beat.md). [Datagrams](datagrams.md) gave little.

## Counting a cache that moves

A receipt says how many caches have applied the write. Summed over each relay's homes, it once said 2 where there was one server: a cache moves just when a write is held up, and both relays then counted it.

| option | verdict |
| --- | --- |
| Reports name the caches that have lately come and gone | Exact, but a failover would put hundreds of names into every report. |
| A cache is counted at one relay, which follows its home after 1 s | Under constant writes, a write met that change too: 5 caches of 4. |
| **It stays counted at its first relay for as long as that is well** | Its home says only whether it is fenced. A write can still miscount while a relay fails. |

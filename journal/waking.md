# What waking a cache costs, and why a crowd of them collapsed

**Decision.** A node has one thread for vouches and up to four for renewals, so that a write never queues behind a fleet's renewals. Thin link-time
optimization and a `timerfd` make each wake-up of a cache cheaper.

**Status: stands.** The pause between ranges that this page mentions has been replaced by [one control loop](one-control-loop.md), which also gives the feed 2 threads.

All figures are ours, from 20 cores of a virtual machine (Intel Xeon) whose other cores and host were busy. Its speed changed by half within the hour, so compare only within a
table. Each cell is **one run** of 4 to 8 s. Waits are p50/p99 in ms. [benchmark-runs.md](runs/benchmark-runs.md) has the repeated runs.

    inforce-lab bench steady --shape private --lease 2s --servers 850    # 6,800 private caches; 600 for 4,800
    inforce-lab bench steady --servers 750 --grants 100000               # 750 agents

## The problem

9,600 private caches collapsed the machine that we measure on: waits of many seconds, and up to two thirds of the checks refused. We had guessed that the caches simply needed more
processors than there were. A quicker machine just held them, so we crowded it until it did not, and looked at how long each thread ran and how long it waited to (`/proc/*/schedstat`).

A cache's thread waited 13 ms for a core, which cannot explain seconds. But the two threads that a node had for leases **never slept**: 20% running, 80% waiting. Renewals queued on them
without end, and so did vouches, which shared the runtime.

## Threads

6,800 private caches with 2 s leases:

| a node's threads | wait | refused in 100,000 |
| --- | --- | --- |
| 2 for renewals and vouches together | 1,839/4,465 | 1,326 |
| the same, each with a runtime of its own, so that none wakes another | 3,678/6,469 | 8,130 |
| 4 for both | 483/964 | 0 |
| 2 for renewals, 1 for vouches | 495/1,017 | 4,527 |
| **4 for renewals, 1 for vouches** | 398/772 | 0 |
| the same, and 8 for feeds instead of 4 | 622/1,445 | 1.5 |

A thread for vouches keeps the wait short even when renewals are swamped, and more threads for renewals end the refusals. We took both. With 750 agents they cost nothing that we could see:
21/35 and 18/36, against 20/42 and 25/43. Separate runtimes gained nothing there either (22/48 and 18/34). These variants were switches in a trial build, and were not committed.

Pinning the nodes to three cores of their own also ended the refusals (7,600 caches: 571/1,230 and 1,149/2,548, against 3,996/7,814 and 35% refused). That would have been a change to the benchmark only, so we left it.

## The cost of one wake-up

A private cache used 1.9 ms of processor time a second, and applying changes was a sixth of it. Three quarters were in user space, and **28% of those samples were on the first 16 bytes of a function**:
the time goes on fetching code that thousands of other processes have pushed out of every cache and TLB. 4,800 private caches, whose pause between ranges follows their cost:

| build | wait, with the benchmark at top priority | later, without |
| --- | --- | --- |
| as before | 149/212 | 203/335 |
| the code mapped with huge pages | 124/170 | |
| thin LTO, 16 units a crate | | 187/344 |
| thin LTO, one unit a crate | | 148/341 |
| fat LTO, one unit a crate | 97/137 | 142/388 |

With 750 agents, in two runs each, the agents used 7.9 and 8.1 cores as before, 7.5 and 7.4 with thin LTO and one unit a crate, 7.1 and 7.0 with fat LTO, and 7.2 and 7.5 with huge pages.
Their p99 was 19 to 29 ms, but for one run with fat LTO at 399, which we did not explain. Nor did a better build end the collapse: with thin LTO alone, 6,000 private caches once waited 3,520/5,340 and refused 56%.
Fat LTO took 400 s to build, beside other work. We took thin LTO, with the large crates left in pieces: a clean build takes 89 s, where it took 88. Huge pages need the file cached in 2 MB pieces and an allocator that leaves them on, so they would have worked only on some machines.

`strace` showed two more wastes. Every timer woke the cache twice, because the runtime's wheel first moves it down a level; a `timerfd` wakes it once. And the runtime polled its sockets again each time that it turned to the
future in `block_on`; as a task, the cache is spared that. With the new build they took 750 agents from 8.1 and 8.2 cores to 7.1 and 7.5, at a shorter pause. We did not measure them apart.

## Not tried

- **Taking a turn while awake for a range** would save a fifth of an agent's wake-ups. But turns would then come early or late, and three bounds rest on their length: the stall that a lease rides out,
  the shortening of a deaf cache's leases, and what counts as a pause.
- **A pause of over 250 ms** between ranges. A cache with a 2 s lease must leave a broken feed within a second, and could no longer tell one from a slow one.

## Wrong guesses

**That priority would keep the nodes fed.** At nice -18 a lease thread still got a fifth of a core. A crowd of threads that each run for 100 µs and sleep again outweighed it; what counted was how many threads there were.

**That LTO was no use**, which we had [concluded](pacing.md) because it did not cure an overload. It is worth about a tenth.

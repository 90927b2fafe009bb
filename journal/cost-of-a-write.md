# What a write costs, and what that could come down to

**Decision.** One thread appends and syncs the log. A lane has one batch on its way, and gathers the next for up to 2 ms. A plain receipt is recognised, and not searched for. No thread is woken for news that nobody waits for.

**Status: stands.** The targets for a lone write, for the rate and for the CPU are still missed. [The roofline](#the-roofline) says why. This follows [cheaper single writes](cheap-writes.md).

## The problem

After the lease tree, the nodes took 1.6 cores for 500 writes a second, where 0.1 took 1.2 and the target is 0.4. A run of `verify` took 3.4 cores: 1.7 in the nodes, 1.2 in the laboratory and 0.5 in the agents.

We guessed at timers and gossip. Each thread's `schedstat` said otherwise: threads that run only on timers took 1% of the nodes' time. **One write woke the nodes' threads 61 times**, and each wake-up cost 95 µs on average on the shared machine.
In Raft's thread and the machine's, only about a third of that was the kernel. The rest was our code, running cold: applying one entry took 320 µs alone, and 25 µs among many.

## How it was measured

Others kept the machine at a load of 20 to 120, which moves a figure by a factor of 2 within minutes. So the builds that are compared ran **at the same time on the same 8 cores**, as release builds without LTO. That makes their ratio fair and each figure too high.
Each comparison is one run of 2.5 to 4 s, unless it lists more. Changes that were built together are told apart by their threads.

## What was kept

| change | where it shows | before | after |
| --- | --- | --- | --- |
| Our own appender for raft-log's files. Its writer passes each sync to a second thread, and indexes every entry. | a node's disk threads at 500 a second, in cores | 0.110 | 0.080 |
| | the same at the top rate, µs for a write | 5.5 | 3.5 |
| Recognising a plain receipt. Receipts were 38% of the machine's thread. | that thread at the top rate, µs for a write | 31 | 19 |
| | the same at 500 a second, in cores, with the next change | 0.162 | 0.132 |
| Raft hears that a batch was applied at the next commit, or after 20 ms. | a follower's Raft at 500 a second: wake-ups a second; cores | 1,730; 0.201 | 1,430; 0.192 |
| The audit trail's thread rests for 50 ms, unless a reader waits. | that thread at 500 a second, in cores | 0.021 | 0.004 |
| One thread for leases, where 32 cores had 4. | no gain on 8 cores, which had 2. Not measured on 32. | 0.064 | 0.055 |
| all of those | the nodes at 500 a second, in cores | 2.48 | 2.16 |
| | the nodes at the top rate, µs for a write | 225 | 183 |
| Gathering until the last batch is in force | [below](#gathering) | | |
| No prefetches and no buffer of 16 KiB for a single change | not measured by itself | | |

The appender writes the same bytes as raft-log, which still reads them at a start. A test gives both the same random edits, and compares their files and their refusals.
A plain receipt is likewise tested against the searches. A revocation is not recognised once there are stores and its resource has a type, since a store may answer for it.

### Gathering

A batch used to leave unless 2 were unanswered, and then within 1 ms. With 64 clients that each wait for their last reply, that made batches of about 10, and each cost three syncs and 36 turns.

| batches on their way; counted until; longest wait | 10,000 revocations by 64 clients, 36 servers, 6 cores, one run after another | 500 a second: cores; p50; p99 |
| --- | --- | --- |
| 2; answered; 1 ms | 1.72 and 1.85 s | 1.75; 4.8 ms; 17 ms |
| 1; answered; 3 ms | 2.00 s | |
| 2; in force; 3 ms | 2.41 s | |
| **1; in force; 2 ms** | 1.17 s | 1.47; 5.4 ms; 15 ms |
| 1; in force; 4 ms | 1.35 s | 1.30; 5.8 ms; 18 ms |

The price is up to 2 ms, and a tick of the timer, for a write that follows another of its lane closely. Where a write takes longer than that to be in force, most writes under load pay about half of it.

### Against 0.1

These ran in turn on a machine of their own, each case on 6 cores. The cases began 4 s apart, so some overlapped on other cores. The new build also had the other changes of its day, to relays and to staging.

| | 0.1 | new |
| --- | --- | --- |
| one write on an idle cluster, ms | 2.41; 2.53; 2.59 | 3.00; 2.28; 2.78 |
| 500 a second: the nodes' cores | 1.53; 1.54; 1.75 | 1.78; 1.49; 1.58 |
| 500 a second: median wait, ms | 3.47; 3.40; 3.72 | 2.78; 2.03; 2.29 |
| single writes a second | 31,800; 29,700; 31,100 | 45,200; 38,800; 47,400 |
| the nodes' CPU for each, µs | 146; 162; 156 | 102; 122; 100 |
| 20,000 single revocations, ms | 566; 784; 598 | 418; 486; 456 |
| with 36 servers and 64 connections over TLS, ms | 815; 700; 917 | 584; 727; 732 |
| with one request at a time on each, s | 2.98; 2.66; 3.20 | 2.20; 2.33; 2.12 |
| a small write beside 250,000 grants, p99, ms | 450; 445; 528 | 24; 22; 24 |
| the same beside 250,000 revocations | 467; 437; 437 | 101; 42; 41 |

So on the same machine 0.1 takes as much CPU at 500 writes a second. We could not reproduce its 1.2 cores. In two runs of `verify` side by side, the nodes took 1.32 cores before these changes and 1.18 after.

## What gained nothing

| attempt | result |
| --- | --- |
| [The outbox and the intake on Raft's thread](attempts/threads-and-gathering.patch) | 1.29 cores against 1.35, and a lone write in 4.63 ms against 4.76 |
| The leases on the vouches' thread | 1.44 cores, and 4.65 ms |
| One thread for HTTP | 1.36 cores, and 4.69 ms. At the top rate, 166 µs against 158 |
| Each node pinned to one core, to see what never waking another core could gain | 1.89 cores against 2.32. We had expected half. |
| [A cache of freed blocks in front of mimalloc](attempts/allocators.patch), whose `malloc` is 13% of the machine's thread | 171 and 176 µs against 181 and 186, and nothing at 500 a second. That is not worth an allocator of our own. |
| jemalloc; the C library's allocator | 175 against 181 µs; 204 against 186 |
| Huge pages for the heap | 217 against 232 µs, at a lower rate |
| Writing over a file of zeroes; the same with `O_DIRECT` | A sync takes 271 and 256 µs, against 311 for appending. The rules for a torn end (D9) would have to change. |

## The roofline

On this virtual machine a sync takes 0.31 ms and 150 µs of CPU. Waking a thread that does nothing costs about 35 µs. The rest of this section is calculated from those and from the profile.

- **500 writes a second in 0.4 cores** allows 800 µs for each. Three syncs take 450. A write that goes alone also needs 22 messages to or between the nodes: 8 of Raft, 6 reports, 6 vouches, and the request and its reply. The caches add 6. Each costs a wake-up and a send, so the floor is about 0.8 cores. Only batches of 4 or more get under 0.4, and gathering those would add 4 ms to the mean wait. The wait matters more.
- **A lone write in 1.4 ms.** It is handed from thread to thread 16 times in a row, and waits for one sync. That leaves 68 µs for each thread, its cold code included. Threads that spin would get there, and would take a core each.
- **2.5 times the rate of 0.1** is about 80,000 a second, or 75 µs of 6 cores for each write. In the profile the client took 19 µs, the agents 10, and h2 and hyper alone 22. That leaves 8 µs for each node, where an entry takes 19 to apply.
  One ledger batch for many entries could save about 14 of those. But nodes cut their batches differently, and must still give out the same ids, so each entry's freeing of names would have to be replayed in order. That was not built.
- **20,000 single revocations in 250 ms** is the same rate.

## Three stalls

- **The first writes of a run waited 1 s to enter the log.** The run's records show about 60 writes that ended together, just after a staged request of 2,000 changes. Other writes passed for the first 0.7 s. So that request's plan was spoilt again and again, and it held back first the writes near it and then all (G6).
  Each new plan took a few round trips of 50 to 80 ms, and ran without the node's priority on a full machine. That the servers had just started had no part in it, except that the first large request is sent then.
- **Such a request waited for its receipt.** The receipts' thread had given up the node's priority, and a reply waits for a receipt that this thread has begun. It now takes the priority back for requests of up to 2 MiB. We found that by reading, and did not measure the gain.
- **A leader's replacement took over 30 s.** That run's records are gone. In 25 replacements, by 5 runs of `verify` that shared 8 cores, none failed. The slowest that we looked at took 14.6 s, spread over all of its steps, where others took 3 to 4 s. The cause of the 30 s is not known.

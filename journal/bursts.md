# Getting a burst to every cache

**Decision.** Changes travel as sorted differences of small ids, at about 4 bytes for a revocation, and a set that is emptied travels as its owner alone. A cache applies a large range on a
spare thread with long time slices, 256 changes at a time, so that its renewals are not held up.

**Status: stands.** [The last section](#under-the-lease-tree) is about the present code.

All figures here are ours, from `inforce-lab bench burst burst-large` with 450 agents on 12 cores of a busy machine,
one run of two bursts each, unless said. [benchmark-runs.md](runs/benchmark-runs.md) has the full fleet.

## Bytes

A revocation is three names, some 50 bytes, and every cache must get every one. So the nodes give each name a
small id, the same on all of them, and a range carries ids, sorted, as differences: 4.0 to 4.3 bytes a revocation
as one request, and 4.8 to 7.2 as 20,000 requests, leases and other traffic included. A range says how things
are, not how they changed, which is what lets 20,000 positions merge into one sorted range, and lets one encoding
serve a cache at any position within it.

## Time

A cache must apply a change within 2 s of the nodes, or refuse (N2). On its own server that is no trouble: 200,000
revocations take 12 ms. But 1,200 caches on one machine need 14 processor-seconds for it, from the few cores that
checks and leases leave, and in the first full-size run of that burst 20% of checks were refused.

**A right guess, given up too soon: that the cost was fresh memory.** Decoding and sorting were 70% of the profile, and they filled 5 MB
that each cache had to fault in. Commit `5482211` checks the delta first and then decodes it 2,048 changes at a time. Alone
it took 12.0 ms against 11.7 (medians of seven), since the second pass spends what the memory saves, and in the fleet
2.4 to 2.6 s against 2.1 to 2.7. It was removed. Reading varints without branches was worse than with them: 14.3 ms.

**What a timeline showed.** Sampled every quarter second, the caches that had finished were back to taking ranges at
the usual pace and using over 4 of the 12 cores, while the last ones applied the burst on 2. Those ranges were
useless, since no later write can be in force before the burst is. A feeder now sends at most four a second until
then. A burst of 20,000 fell from 350 to 410 ms to 210 to 230, and the burst of 200,000, at 2.3 s, stopped causing refusals there.

## The same at full size

The trial above had 450 agents, which took their memory from pages that the machine had just used. A profile of 1,200 (`c1b6728`, 32 cores, Intel Xeon) had 3,084 of
the spare threads' 6,300 or so samples in the kernel, clearing new pages, and another 1,100 in sorting. So the windows are back, with a decoder that keeps its place in
registers, and sections that are merged record by record. Alone it takes as long as the first decoder did, 9 to 10 ms. On the whole fleet (AMD EPYC, three alternating runs, in ms):

| | decoded whole (`c1b6728`) | in windows (`4a1e129`) |
| --- | --- | --- |
| 20,000 revocations | 287, 292, 396 | 216, 216, 221 |
| 200,000 | 1,999, 2,166, 3,484 | 1,841, 2,012, 3,012 |
| refused in 100,000, during those | 1.2, 1.9, 21,000 | 12, 13, 11,800 |

The last figure of each cell is from a run from which the host withheld 187 and 53 processor-seconds. **The lesson: measure a cost that grows with the fleet on the whole fleet.**

## Refusals that were not the burst's

We had put every refusal down to the 2 s limit. But they also came in runs whose longest wait was 1.6 s, and the workers' log said that leases had run out.
Each agent then noted how late its renewals were, and how long it had queued for a processor. Some were 570 ms late and had not queued at all: they were asleep on the lock of
the C library's allocator. A spare thread had lost the processor while it held that lock, and at nice 10 among forty others it was long in getting it back.

| refused in 100,000, burst of 200,000 | 400 agents, 10 cores | 850 agents, 20 cores | 1,200 agents, 32 cores † |
| --- | --- | --- | --- |
| nice 10, the C library's allocator | 0, 0, 2.4, 10, 12, 16, 27 | | |
| nice 0, the same (`8a9a2e6`) | 0, 0, 0 | 343 ‡ | 2,987, 3,952, 11,594 |
| nice 10, mimalloc (`fcea3b8`) | 0, 0, 0 | 0, 53, 152 | 1.8, 4,304, 17,197 |
| nice 5, mimalloc (`a7982c0`) | | 0, 0.7, 1.5 | 16, 91, 4,748 |

† Except in the last row, the host withheld 110 to 918 processor-seconds from each run, so they say little. ‡ With mimalloc.

The usual priority was the simplest cure and looked as good on the small fleet, so we took it. On larger ones renewals queued behind the spare threads instead, and a check's p99 from when it was due
doubled. mimalloc frees another thread's memory without a lock, and costs a process 1.5 to 2 MB, which the benchmark's 9,600 workers pay too. A private cache keeps the usual priority, since its allocator is its host's.

**A wrong guess: that this was all.** The whole fleet went on refusing. Its renewals were now late from queueing: the thread that renews also decrypted the burst, which took it 3 to 6 ms,
and a thousand did so at once. So a spare thread now has the feed link while a long range arrives. Refusals are too rare to tune by, so we counted late renewals instead, with 680 agents on 14 cores, twice each:

| the burst is received by | renewals over 60 ms late | longest wait, ms | check p99 from when it was due, ms |
| --- | --- | --- | --- |
| the thread that renews (spare threads at nice 5) | 280, 248 | 1,209, 1,218 | 55, 59 |
| a spare thread at nice 5 | 117, 92 | 1,443, 1,614 | 22, 16 |
| a spare thread at nice 10 | 4, 3 | 1,888, 1,602 | 9, 9 |

The more the burst gives way, the longer it takes, and at about 1,800 ms caches must refuse in any case. We took nice 7, between the last two rows, and [later replaced it](#long-slices-in-place-of-a-low-priority).

## The largest request on a starved machine

`limits::the_largest_request…` failed 2 of 12 runs at a load of 150 to 170 on 32 cores, each time with a refusal and no wrong answer.
Beside 5 busy loops to a core it failed 3 of 3, and 3 of 3 with the spare threads at nice 0. Applying the range takes an agent 0.25 s of CPU
in a debug build, for which it waited 1.2 s more even at nice 0, and receiving took 0.7 to 1.6 s. That is past the 2 s in which a cache must
receive and apply a request. The logs also showed caches that changed feeders in the middle of the range, which is mended.

It also fails there by fencing a server, for the same reason. `recorders::records_that_were_made_apart…` failed twice on a starved machine, with no promise broken: its 5 s gave too little evidence,
as no model was retired in time, and once the load was not offered. That is the test's need for CPU time, and no defect of the product. Neither test has been changed.

## Long slices in place of a low priority

The outside checker found expiries late and small writes slow behind large requests, on a busy machine. We first blamed the node alone, but it runs at nice -10.
The agent's part takes only 0.14 s of CPU, but at nice 7 it got a fifth of a fair share, and every writer waits for it. We had tuned that value for 1,200 agents on one machine, and never tried it beside a busy application.

What we wanted was for checks and renewals to go *first*, and not for the spare thread to get *less*. Since 6.12, Linux can say just that: a thread that asks for long time slices keeps its share, and yields to any thread that wakes.
`fd54e04e` has all three variants. They took turns on 32 cores, three times. The host withheld 225, 67 and 4 CPU-seconds from the three rounds, so the first says little. Times are in ms.

| | nice 7 | the usual priority | long slices |
| --- | --- | --- | --- |
| a small write behind 250,000 tuples, beside 2 busy loops to a core: the longest | 2,845, 2,519, 2,429 | 1,587, 1,874, 2,043 | 1,948, 1,811, 1,594 |
| 1,200 agents: 20,000 revocations | 432, 300, 226 | 250, 247, 250 | 521, 271, 221 |
| a check's p99 meanwhile, from when it was due | 16, 14, 8.9 | 27, 28, 29 | 18, 13, 6.8 |
| 200,000 revocations | 2,972, 1,964, 1,809 | 1,742, 1,935, 1,587 | 1,953, 1,680, 1,568 |
| a check's p99 meanwhile | 11, 8.1, 6.8 | 44, 44, 40 | 8.9, 8.9, 8.1 |
| 300 servers killed, the wait's p99 | 1,151, 372, 600 | 410, 910, 366 | 1,188, 339, 808 |

No variant refused a healthy check. We took long slices, which have the waits of the usual priority and the checks of nice 7. An older kernel should behave like the middle column, but we have not measured one.
The last row shows no difference beyond its scatter.

## Under the lease tree

With relays, 20,000 revocations to 1,200 agents took 443 to 729 ms on a quiet machine of 32 cores, where `cc27b581` took 262 to 478. The target is 120, and **it is still missed**.

**The roofline.** We had reckoned with 32 cores, which gives a cache 3 ms. But a timeline of samples showed checks and ordinary turns taking 24 of them throughout, so each millisecond in a cache costs the burst 150 ms.
The rest is serial, and the same for any fleet. These are CPU times from a profile of 6 bursts on a shared machine, in a build without LTO.

| step | ms | what became of it |
| --- | --- | --- |
| the client writes JSON | 8 | |
| a node parses it and encodes the entry | 24 | |
| the log asks whether the receipt needs the reverse index | 14 | Above 4,096 changes it pins that index without asking. |
| the log applies the entry | 32 | |
| the receipt, while the caches apply | 58 | It has the node's priority. At the usual one it did not run until the caches had finished. |
| each cache starts a thread, and decodes and removes 20,000 edges | 2.3 | See below. |

**Emptied sets.** When a clinic closes, its subjects lose all that they hold. The node now sees that once, and sends each such set as a gap between two ids. The benchmark's burst then fits into an ordinary turn, and needs no thread.
The delta in the node's memory still lists every edge, so the reverse index and the trail did not change. Among the parts for scopes, only that of the grants is shortened: a set of tuples can span two stores' parts, and one must not empty what the other has just filled.

**Scattered bursts.** That does nothing for a burst that takes one grant from each of 20,000 subjects, so the benchmark gained `burst-scattered`. Each cache then writes 20,000 records.
We expected page faults, but about 90% of the samples were outside the kernel, and half were in unpacking and packing leaves, even as bare keys. A leaf without deadlines is now spliced: the bits between two changes are copied as they are.

| the slowest of 2 bursts, 3 alternating runs, ms | `cc27b581` | emptied sets, bare keys and the unasked pin |
| --- | --- | --- |
| `burst` | 491, 260, 262 | 451, 262, 217 |
| bytes for a revocation and a cache, other traffic included | 4.1 to 4.4 | 0.35 to 0.51 |
| the p99 of the single writes beside it | 402, 266, 280 | 240, 110, 90 |
| `burst-scattered` | not in that build | 1,442, 898, 1,104 |

No check was refused. The three changes were not timed apart, and the splice and the receipt's priority came after these runs.
With those, and with turns on a common beat, `413f355a` took 458, 160 and 175 ms, and scattered 1,128, 727 and 862. The first run on a fresh machine has been the slowest for every build.

**What is left.** The receipt looks up every name again, and the node parses 60,000 names into allocations of their own. In a scattered burst, caches that have finished go on taking turns, which cost more CPU time than the applying did.

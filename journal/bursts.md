# Getting a burst to every cache

All figures here are ours, from `inforce bench burst burst-large` with 450 agents on 12 cores of a busy machine,
one run of two bursts each, unless said. docs/performance.md has the full fleet.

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

**A wrong guess: that the cost was fresh memory.** Decoding and sorting were 70% of the profile, and they filled 5 MB
that each cache had to fault in. Commit `5482211` checks the delta first and then decodes it 2,048 changes at a time. Alone
it took 12.0 ms against 11.7 (medians of seven), since the second pass spends what the memory saves, and in the fleet
2.4 to 2.6 s against 2.1 to 2.7. It was removed. Reading varints without branches was worse than with them: 14.3 ms.

**What a timeline showed.** Sampled every quarter second, the caches that had finished were back to taking ranges at
the usual pace and using over 4 of the 12 cores, while the last ones applied the burst on 2. Those ranges were
useless, since no later write can be in force before the burst is. A feeder now sends at most four a second until
then. A burst of 20,000 fell from 350 to 410 ms to 210 to 230, and the burst of 200,000, at 2.3 s, stopped causing refusals there.

# Suppression in proportion

**Decision.** A server's outage is charged for as long as it made writes wait. Outages add up only if they are so close together that withholding the
server's leases would have spared the writers the next one. docs/policy.md has the rules.

**Status: replaced** by [the lease tree](lease-tree.md), which suppresses nobody. It had replaced the flap damping of [fencing.md](fencing.md), and kept its definition of lateness.

## The problem

The old thresholds were made for leases of 500 ms. Every outage was charged as one such lease and took 16 s to live down. Once leases were 100 ms,
[the review of a6aca4c](review-of-a6aca4c.md) found that a server which paused for 0.45 s every 8 s refused checks for 4 s after its fifth pause. Each pause had cost the writers 100 ms.
Worse, those refusals bought nothing: a server must be back within 5 s, so it always held a lease again when the next pause came.

An impostor also held the writes' p99 at 860 ms, and the policy took 1,052 lines, with its unit tests.

## What we chose

- **An outage costs as long as it lasted, and one lease at most.** The suppression is 40 times what the *earlier* outages of a run have cost, beyond one lease.
  So one outage is always free, and so are two of the same cost.
- **A run ends after 4.75 s.** No suppression can reach an outage that begins later. This rule, and not the proportion, is what cures the pauses at 8 s.
- **One type of penalty** is kept for each cache and for its server, and a new cache copies its server's. That replaced three tables and their rules of inheritance.
- **A server without credit cannot renew its way through a stall.** Its leases end twice the fleet's length after it became late.
  We had guessed that the impostor's long leases were the harm, but credit already cut those. It renewed short ones for 700 ms.

**The factor of 40 is steep**: three pauses that cost 100 ms each, 3 s apart, still keep a server out until it stops. A suppression that ends before the next fault refuses checks
and spares no write, so a gentler factor is worse for both sides. And five servers that flap as in the benchmark's `slow` would hold up a quarter of all writes.

## What lost

| variant | why it lost | evidence |
| --- | --- | --- |
| One number for each server | Lateness may be a feeder's fault and must be forgiven in 2 s, but crashes 3 s apart must add up. Private caches would also add up each other's pauses. | [The earlier search](fencing.md#flap-damping-on-a-stable-identity). Not built again: its conflict does not depend on the lease's length. |
| Believing nothing that a cache says | A node cannot tell a pause of 300 ms from a broken feed while it is passed over in turn. | By reasoning. It would save about 90 lines. |
| Charging only at surveys | It misses what ends between two of them, and a long silence passed for a good spell. | 4 unit tests failed. Never committed. |
| The server's penalty binds a cache for its first 4.75 s, and is not copied (`79f73109`) | A cache that had reloaded was one outage short when the next came. | 10 of 2,000 seeds |
| Every leaving while late is an outage (`f2fc6265`) | A lagging feeder made a healthy cache reload 3 times, and it was suppressed. Outages with no round between them now count once. | seed 9568 of 10,000 |
| A silence is charged until its lease ends (`f2fc6265`) | A cache counts as late only after about 100 ms, so on the shortest lease a stalling server paid next to nothing. | By reading. It has a test now. |
| Grouping caches by server less often, within a survey every 10 ms (`79f73109`) | The cost lies in walking the records. | At 9,600 caches a survey took 1.2 and 1.5 ms, against 1.1 and 1.3 before. |

The whole survey is now rarer in a large fleet: every 40 ms at 9,600 caches. It is no cheaper each time. Averaged over the calls every 10 ms, it took 0.9 and 2.0 ms against 3.1 and 4.2,
in alternating runs on a machine that was by then far busier. A rarer survey makes the fleet look up to 40 ms slower, which only makes the judging more lenient.

## Measured

`inforce-lab bench steady slow storm impostor --servers 40 --workers 1 --checks 4000 --grants 20000 --seconds 20`, with debug builds of `60af9088` and of the same with the old policy.
The runs alternated, with a load average of 50 to 150 on 32 cores, so only large differences mean anything. No answer was stale, and no healthy check was refused.

| wait p99, ms | steady | slow | storm | impostor |
| --- | --- | --- | --- | --- |
| old | 84, 95 | 66, 91 | 99, 116 | 862, 862 |
| new | 96, 112 | 133, 112 | 124, 113 | 281, 361 |

Two more pairs gave 77 and 52 against 84 and 68 in `slow`, each near its own `steady`. Since the new policy's `steady` had been the higher in all 4 pairs,
we ran 4 more of that alone, and it was the lower or level in all: 186, 249, 189 and 172 with the old, and 97, 168, 154 and 172 with the new. So we take both for noise.

In the storm, a faulty server was back at most 3,741 and 1,048 ms after its fault with the old policy, and 335 and 234 ms with the new.
After each of 5 pauses 8 s apart, the server now answers within 0.1 s.

The impostor's first stall still holds writes for up to 2 s, but most of that falls into the warm-up, which the benchmark does not measure.

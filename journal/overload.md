# Overload: why starved nodes refused checks, and what stopped it

**Decision.** A cache whose lease is about to lapse asks only a majority of the nodes directly (a *rescue*), and then waits for the answers. Feeds and
writes gave way to a wave of rescues. [Writers were slowed](#slowing-the-writers) while the fleet was 500 ms behind. That cut the refusals to about a
quarter, but **starved nodes were only on the edge of their target, and starved links missed it**, badly so if the changes alone filled the link.

**Status: partly replaced** by [one control loop](one-control-loop.md), which says what is left of these mechanisms. The window that slowed the
writers is gone, a rescue [asks all nodes but the feeder](#a-majority-was-one-too-few), feeds and writes no longer give way to rescues, and feeders no longer wait for each other between ordinary ranges. These figures were taken when a check waited 300 ms for a lease, and it now waits 1 s.

Unless it says otherwise, every figure is a **single run** with 1,200 agents and 9,600 workers on a 32-core virtual machine. The variants were switches in a throwaway build with extra
counters, so they have no commits, and their faults lasted 2 to 10 s. Refusals are per 100,000 healthy checks. The targets are 1,000 in the first 2 s, and 1 afterwards.

## The problem

[Short leases](short-leases.md#overload) refused 4% of checks in the first 2 s after the nodes lost 75% of their CPU time. With starved links they refused 9%, and never stopped.
We logged every lapse of every cache, and each node's messages every 50 ms.

- **The cure was the overload.** A cache has about 350 ms: 50 of lease, and 300 for which a check waits. A message costs a node 50 to 100 µs, mostly to wake its receiver,
  so a starved node handles 1,000 to 1,500 in that time. It got 1,200 rescues, up to as many again 100 ms later, and its feeds went on delivering 100 ms grants that had run out.
- **Caches blamed their feeders.** Replies were spread over 300 ms, so the feeder's often came last. The handshakes with new feeders took 15% of the nodes' time.
- **The refusals are all in the tail.** The median lapse was 141 ms, and the 90th percentile 428. Taking a third off the work was therefore nearly enough.
- **The changes barely fit into a quarter of the link.** They are 2.6 kB/s for each cache, of 4.7 to 5.8 on a quiet host. Each range adds about 500 bytes of headers, grants and gossip,
  so the link has room for 4 ranges a second. The feeder sent up to 7, and caches whose feed was late added 1,000 direct requests a second to each node.

## What we tried

There are two ways to get a long lease to every cache in time. *Directly*, each node answers 800 rescues, and the feed stays out of the way.
*By the feed*, nodes lengthen relayed grants as they do rescues, and each feeder needs only 400 messages.

| nodes starved | refused in the first 2 s | 90% of lapses ended within, ms |
| --- | --- | --- |
| as it was | 2,224 | 428 |
| 2 feed threads and 1 lease thread, not 4 and 4 | 2,928 | 552 |
| *directly:* a majority is asked, slow links rest, and feeds yield | 970, 1,242 | 380, 412 |
| the same, without yielding | 9, 1,065 | 73, 328 |
| with yielding, and no second rescue for 250 ms | 0, 818 | 237, 292 |
| **and new writes yield too** | 0, 433 | 184, 252 |
| **`36f9ed1`**, on a noisier host | 0, 0, 840 | 213, 236, 352 |
| *by the feed:* relayed grants lengthened, and nothing else | 1,770 | 408 |
| and a majority is asked | 1,324 | 304 |
| and slow links rest, and no second rescue for 250 ms | 571, 733 | 253, 269 |
| the same, and writes yield | 0, 14 | 164, 189 |
| the same, but 1 node is asked first | 0, 396 | 239, 251 |
| the same, but the feeder repeats every request at the first sign of lag | 0, 0 | 138, 205 |
| that, and nodes put rescues off for 200 ms | 0, 8 | 129, 193 |
| that, but caches put them off | 0, 0 | 107, 173 |

No variant refused anything after the first 2 s. The run with 9 began with leases that a noisy host had already lengthened.

| links starved | refused in the first 2 s, then afterwards |
| --- | --- |
| as it was | 5,561 then 7,928 |
| *directly*, with ranges held for up to 250 ms | 1,030 then 183; 1,035 then 623 |
| the same, without yielding | 2,347 then 2,441 |
| held for up to 330 ms | 0 then 0; 3,036 then 351 |
| spaced by the fleet's lag, up to 330 ms | 0 then 0 |
| the same up to 400 ms, without yielding | 1,708 then 0 |
| *by the feed*, and nothing else | 2,604 then 1,520 |
| and a majority is asked, and slow links rest | 179 then 0 |
| and spaced by the lag | 417 then 0; 766 then 0 (1 node first); 869 then 0 (rescues put off) |
| **`36f9ed1`**, on a noisy host | 10,669 then 9,617; 2,174 then 3,860 |
| the same, held for up to 400 ms | 4,024 then 11,163 |
| the same, spaced by the lag | 4,558 then 18,027; 5,332 then 13,011; 4,558 then 10,774 (400 ms) |

**No spacing of ranges helps once the changes fill the link.** The scenario leaves a quarter of what a node was sending, and on a noisy host a node sends fewer ranges.
Two of those runs were traced: they were left 2.4 to 3.4 kB/s for each cache. The fleet fell 2 s behind, and waits reached 17 s. Only slowing the writers can help then,
and admission control does not, since it lets 39,000 small writes be in flight.

`36f9ed1` holds a range until the fleet has the last one. Spacing by the lag goes on after the fleet has caught up: a frozen leader cost 418 ms that way, against 328.

**The feed is the better way for starved nodes, and we did not take it.** It gives all 1,200 caches 800 ms whenever the fleet lags by 50 ms, which on a noisy host is often,
and a server that fails just then costs a write that long. We did not measure that cost. The direct way lengthens only the leases that were about to lapse, and did better on starved links.
If its margin proves too thin, repeating every request is the next thing to build.

## What was taken back

Every variant above but the first 2 also remembered the peaks of the fleet's lag, so that leases would not follow its sawtooth down. `36f9ed1` did too, held a range until the
last had arrived, and yielded to a single rescue. We had tried all that only on loopback. On 16 machines it refused nothing, but leases jumped to 1.5 s:

| wait p99, ms | before | `36f9ed1`, 1 run each |
| --- | --- | --- |
| storm, with 1% of packets lost | 128 to 152 | 833 |
| storm, with sites 30 ms apart | 305 to 389 | 1,281 |
| 300 servers killed | 144 to 187 | 515 |

By our reading, distance and loss lift the peaks above 50 ms all the time, so every rescue got 16 times that. We did not bisect it. The peaks and the stricter hold are gone,
and feeds yield only to 32 servers or more. That is `0167cd2`. Across machines it mended loss but not distance, which took [one more rule](runs/real-machines.md#distance-is-not-congestion). On one noisy machine, with faults of 4 s, starved nodes
refused 1,060 and 520 in the first 2 s, then 0. Starved links refused 2,003, then 16.

**9,600 private caches gave no result.** With `36f9ed1` a run did not end in 130 s, and with `0167cd2` the workers did not all answer within 85 s.
Earlier builds have both started and failed to, and we did not run one beside these, so the cause is open. [Later runs](runs/benchmark-runs.md#overload-and-more-caches) with default flags all started, and refused nothing.

## Slowing the writers

Once the fleet trails the log by 500 ms, a node lets only 100 changes be on their way to it, and the other writes wait in order of arrival, before they are committed.
The window grows the faster the less the fleet lags, so a backlog is never released into a full link. Lock-outs have [a window of their own](budgets.md#a-lock-out-behind-large-requests). A write that has waited
for 5 s is turned away, `not_applied`. The lag of a large request does not count, so **bursts are not slowed, and can still swamp a starved link**.

These runs were **at small size**: 45 agents with 1 worker each, a development build and a busy machine, in turns. At that size Raft's own traffic would fill a node's link first,
so a throwaway script capped only what goes to the caches. Each figure is one run.

| left for each cache | | refused in the first 2 s | afterwards | longest wait, s |
| --- | --- | --- | --- | --- |
| 2.5 kB/s for 10 s, ranges paced as for 1,200 agents | without | 42,857; 38,480 | 39,334; 42,335 | 2.0; 2.0 |
| | **with the window** | 30,514; 5,096 | 7,797; 5,446 | 7.5; 7.4 |
| 3 kB/s for 12 s, ranges paced as usual | without | 70,059; 44,338 | 38,964; 35,297 | 2.1; 2.0 |
| | **with the window** | 83,092; 88,404 | 5,703; 6,190 | 9.4; 9.2 |

Later refusals fell to between a fifth and an eighth, and **the targets are still missed**. In the first 2 runs, refusals went on for about 4 s after the cut, and
the lag peaked at 1.6 and 1.3 s. The window does nothing for the onset. The last 2 runs were worse there, and had been sending about 50% more before the cut.
The usual wait was back 0.4 to 0.8 s after relief in 3 runs. In the fourth it never was: the p50 was 5 ms before the fault, and we did not find out why it stayed higher.
In `steady`, `storm`, `flood` and the 3 kinds of burst, at the same size, the window never closed.

A first version closed at 400 ms, to 32 changes, and shrank to 4. In 1 run of 16 s it refused 1,554 afterwards, against 33,437. We took the milder one because
9,600 private caches lag by about 400 ms whatever is written, and such a fleet would have been left a few writes a second.

## Wrong guesses

**That asking a majority would do.** It changed little, because 100 ms later each cache asked again, and asked the node that it had spared. The gain came with waiting for the first answer.

**That yielding is harmless.** Feeds that yield make the fleet lag, so one server that kept asking could have kept them waiting for good. Each server now counts once in a spell of congestion.

## Steady writes

The target is a p50/p99 of 22/35 ms on 13 cores, and **we miss it**. Latency and processor time trade against each other, through the interval between ranges.

| | p50/p99, ms | cores, nodes + agents |
| --- | --- | --- |
| **4 feed threads** | 27.8/39.4, 28.5/40.9, 28.7/40.9, 28.9/42.2 | 6.0 + 7.5 to 8.0 |
| 2 feed threads | 34.5/46.3, 37.3/49.2 | 4.6 + 6.0 |
| and an interval of 4 times the queueing, not 5 | 32.0/42.3 | 4.8 + 6.7 |
| and the cache's timer set less often; or gossip every 2 ms | 36.0/49.6; 37.2/50.7 | 4.4 + 5.8 |
| 8 feed threads | 30.3/43.0 | 6.6 + 8.0 |
| and all nodes cut their ranges together, every 24 ms; every 20 ms, on a noisy host | 32.8/46.3; 38.7/78.5 | 5.9 + 7.3; 6.4 + 8.8 |

A node cuts 40 ranges a second, and each costs 120 µs of a node and 160 µs of an agent for every cache. A write waits for the last of 3 feeders, so on average for 75% of an interval.
By that arithmetic, 22 ms needs an interval of about 16 ms, and 20 cores. Cutting together should save 25% of an interval, but on one machine the 3 fan-outs then compete for its cores.

## A majority was one too few

A run of `verify` with 5 nodes failed `Available` at `a39bf572` (seed 3041501314, on a busy machine). A healthy server kept a check waiting for 604 ms, just as 2 nodes became 150 ms slow. No check was refused.

We first guessed that its links to 2 other nodes, which had been cut 1.5 s earlier, were still down. Traces of caches under only those two faults showed another cause. One slow node was the feeder, and the rescue's majority included the other.
The third good node was asked 84 ms later. By then the cache's lease there had run out and the node had vouched for later writes, so its new lease was of no use until the cache had left the slow feeder.

A rescue now asks all nodes but the feeder. With 3 nodes that is the same, and with 5 it is a third more requests.

| 5 nodes, of which 2 are cut off or slow by turns, for 70 s | caches | lapses of over 200 ms | the longest |
| --- | --- | --- | --- |
| a majority, 1 run | 12 | 19 | 360 ms |
| all but the feeder, 4 runs | 32 | 0 | 117 ms |

We did not reproduce a lapse as long as 604 ms, nor measure what the extra request costs 5 starved nodes.

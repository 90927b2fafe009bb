# What separate machines showed

Loopback has no latency, loses nothing, and gives every process the same neighbours. So the fan-out and the default lease were tried on 20
virtual machines: three nodes of 8 cores, one for the load, 16 for the servers. Traffic ran through tunnels in user space, with a
round trip of 2 or 3 ms at best. All figures are measured, 12 or 15 s a scenario; waits are p50/p99 in ms. No answer in any run was stale, wrong or unverified.

## Is the fan-out the limit?

| agents × workers | commit | steady | storm | bursts of 20,000 | a node's cores |
| --- | --- | --- | --- | --- | --- |
| 300 × 8 | `2719cf0` | 28/42 | 33/457 | 164 to 222 | |
| 1,200 × 2 | `2719cf0` | 58/99 | 57/444 | 246 to 338 | |
| 300 × 8 | `6eb20ab` | 67/151, 42/77, 23/45 | 86/501, 31/464, 28/461 | 106 to 248 | 0.6 to 1.0 |
| 1,200 × 8 | `6eb20ab` | 74/126, 60/122, 66/110 | 66/462, 59/494, 60/441 | 187 to 369 | 0.8 to 1.0 |
| 1,200 × 8 | `3b72960` | 82/170, 58/123, 70/147 | 100/471, 57/474, 55/462 | 168 to 330 | 0.9 to 1.1 |

Four times the caches about doubled the wait, and the steady p99 missed its target of 100 ms in all six runs at full size. A node used about one core
of eight, and the rest of its machine, mostly the tunnel, 1.4 to 1.9 more. So the nodes' own work is not the limit, and we built no relays. We did not
profile the tunnel, and cannot say how much of the miss is its doing, how much the stolen time below, and how much ours. A shorter pause between
ranges (`3b72960`) cost the agents a quarter more processor time and gained nothing. In one restart wave of `6eb20ab` the p99 was 413 ms, against 110 to 154 in the other five.

A burst of 20,000 single requests, over one connection, took 999, 1,675 and 1,842 ms with 300 agents (`2719cf0`).

## A wrong guess: the noise was the hosts'

On the second set of machines the steady wait was 47/83 to 88/156, where it had been 28/42, and the agents' processor time had fallen to a third. The
pacing had just changed, so we blamed it. Then we read the steal time: the host was taking two to four cores from the node that the load talked to. We
should have run the old build beside the new before saying anything. Alternating on the same machines, with that one replaced:

| | run 1 | run 2 | run 3 | agents' cores |
| --- | --- | --- | --- | --- |
| the baseline | 40/58 | 32/46 | 37/55 | 6.1 to 6.7 |
| `0528b19` | 37/60 | 27/45 | 40/76 | 2.9 to 3.4 |

The two are level, at half the cost. The three runs of `6eb20ab` with 300 agents, above, are in the order of their steal: 3.3, 2.3 and 0.15 cores on the worst node, in one sample of 5 s each.

## The default lease

On a clean network (`f386c90`, three runs each) neither 250 ms nor 500 ms refused a single check on a healthy server, even with cores being stolen, and 250 ms halved the storm's
p99: 250 to 270 against 486 to 518. On that evidence alone we would have chosen 250 ms. With 1% of packets lost each way and 5 ms of jitter:

| lease | commit | steady | storm | refused in 100,000: steady, storm, burst | mostly because |
| --- | --- | --- | --- | --- | --- |
| 250 ms | `f386c90` | 234/568 | 255/525 | 633, 380, 548 | leases ran out |
| 500 ms | `f386c90` | 228/590 | 301/765 | 0, 0.6, 111 | fenced out as late |
| 500 ms | `6eb20ab` | 239/639 | 254/589 | 61, 0, 22 | fenced out as late |
| 500 ms | `6eb20ab` | 231/607 | 274/606 | 2.8, 0, 66 | both |
| 1 s | `f386c90` | 107/298 | 253/955 | 0, 0, 0 | |

TCP waits at least 200 ms before it resends a lone lost packet, and a 250 ms lease is usable for 220. So 500 ms is the shortest that
rides out one loss, and stays the default. It does not meet the bound on refusals on such a network; 1 s did, in its one run. Every write waits for the unluckiest of 300 caches,
which is why even the median is a retransmission long. Why it is shorter with 1 s we did not find out; fewer renewals to lose is our guess.
[fencing.md](../fencing.md) tells what was tried for the servers that were fenced out.

## Again, with renewals in turn and early resending

1,200 agents and 9,600 workers on twelve machines, `c1b6728` and `63fb664` in turn. On a clean network the storm's p99 fell
from 455-486 to 412-429, in every pair. The steady p99 missed 100 ms, at 131-177 and 112-154, a change within the noise: the host of one server took half its cores, and a
write waits for the slowest of all. The agents used 13.5 to 14.7 cores, where they had used 11.1 to 12.2.

With 1% lost, the median fell from 451 to 118, and 500 ms no longer refuses. Even 250 ms kept within the bound, at 0.3 in 100,000, where it had refused 380 to 633. But it refused
some checks on the clean network too, which 500 ms never did, and it needs a new kernel. So the default stays.

## Who is slow

In [the last runs](benchmark-runs.md#on-separate-machines) one commit met the steady target on 14 machines and missed it on 33. So we moved things about on the 33, in turn, twice, with two scenarios of 8 s each time (`043294a`):

| | cores stolen from the load, and from the worst server | steady p50 | steady p99 |
| --- | --- | --- | --- |
| as it was, less one server's machine | 1.7 to 1.8; 1.7 to 2.2 | 63 to 76 | 135, 117, 109, 101 |
| the load on that machine instead | 0.4; 1.3 to 1.8 | 49 to 63 | 112, 78, 95, 116 |
| and without the four servers' machines that had lost most | 0.6 to 0.9; 0.4 to 0.6 | 39 to 55 | 60, 59, 90, 90 |

The last row's better half came when the nodes lost 0.2 cores, and its worse when they lost up to 1.3. So the miss goes with what the hosts take, though that row also has fewer machines. It is no excuse: among 300 some will always be
starved, and a delay of tens of milliseconds is far too short to fence anybody out. In 130 samples, `status` never named a cache as delaying. **We would not expect 300 such machines to meet 100 ms.**

## Faults

[The guarantees](fault-test-runs.md#on-separate-machines) have the verdicts. Five nodes of 4 cores and 14 servers of 2, with packets of 1,500 bytes; waits are in ms.
Beside the product, every machine exchanged numbered datagrams with the nodes, and appended to a file that it never synced.

| fault | how we know that it fired | what came of it at `c1b6728` |
| --- | --- | --- |
| power lost on two nodes | the unsynced file lost lines in all 65 losses that were logged, and every line in 61 | writes paused for 250 to 500; no other server refused |
| on a majority, or on all | the same | writes and checks were back within 2 s of the restart |
| partitions, one-way too | datagrams stopped in just those directions | no server with a majority refused; the others answered within 0.8 s of the healing, or 3.3 s with the sites 30 ms apart |
| 1% lost, 5 to 15 ms of delay, reordering | 5% of datagrams were overtaken | p50/p99 224/774; one server refused for a while |
| 20% lost between sites, 200 ms apart | 80% arrived | 2,418/7,923; the site with two nodes refused |
| 20 disk operations a second | a sync took 0.6 to 0.7 s | on one node 20/530, on all 910/1,788; nothing refused |
| full disks | nodes exited, and said why; agents warned and went on | two nodes: nothing noticed. All five: back 2 s after a restart |
| clocks two days ahead and ten minutes behind | the logs' times | nothing, also across a power loss and on a server that was cut off |
| sites 30 ms apart | the datagrams' delay | p50 about 80 with the leader in the larger site, 110 in the smaller |
| a node replaced by an empty machine | it copied the log | running 0.6 s after its start; the trail's hash agreed |

A pass under power loss means little unless the test can fail. With `fsync` made to do nothing, one power loss on all nodes broke seven rules, `Prefix` and `Export` among them.

The run of `7925cac` had five nodes and ten servers, all of 8 cores, and packets of up to 60,000 bytes. With 1% lost its waits were 198/314, and no server refused. Servers that had been
cut off with their site answered 2.6 s after the healing. No agent had to give up on the server that it was loading from, so this run says nothing of that path.

The run of `043294a` had five nodes of 4 cores and eight servers of 2, with packets of 1,500 bytes. Each of its 29 power losses lost unsynced lines. With 1% lost between the sites its waits were 80/546, and no server refused.
After a power loss on all nodes, checks were answered 1.6 s after the last had started, at worst; servers that had been cut off answered within 0.9 s of the healing.

**One failure is not fully explained**: 43 waits of 750 to 875 ms, behind the first large batch after the round trip had gone from 2 to 30 ms. Our guess was BBR, which these kernels
use and which remembers the shortest round trip for 10 s. We made the same step three times in each of four runs. The longest waits were 508 (BBR) and 400 (CUBIC) with the leader in the
larger site, and 345 and 517 in the smaller, so the guess is not borne out. In that second the hosts took up to half a core from a node and from a server, which seems too little.
The same step in the run of `7925cac` cost 237 at most.

Then we made the step 14 times in one run (`08dc938`), and read the sockets' state ten times a second. Across the 30 ms a batch took 120 to 180 ms, except three that took 275, 279 and 394. **Each of those three had met a link
whose window was four packets, with about 250 KB or more queued behind it.** That is BBR measuring the round trip afresh, which it does for at least 200 ms when its shortest is 10 s old. So we had the right suspect and the wrong
mechanism, and three steps a run were too few to see it. A batch can cross between the sites four times, from the administrator to a node, to the leader, to its followers and to a cache, and three such pauses
would make the 875 ms. We never saw three in a row, and the failed run has no record of its sockets, so this is likely and no more. We changed nothing: the longest waits with CUBIC were no shorter.

## Short leases

[Adaptive leases](../short-leases.md) against `b708eb6`, whose lease is a fixed 500 ms. Every run had 1,200 agents, 9,600 workers, 2 million checks and 500 changes a second, and default flags.
No answer in the later runs was stale or wrong. Hosts differ by up to a factor of 2 in speed, and waits follow the CPU time that they steal.

### As first built

21 machines with much stolen time, in 3 alternating rounds. *At once* is the variant at `88af7cd`, which sends grants without waiting for a range. The raw output of these runs is lost.

| | adaptive | at once | `b708eb6` |
| --- | --- | --- | --- |
| steady, p50/p99 | 81/168, 53/123, 44/102 | 70/182, 79/147, 63/161 | 75/202, 120/422, 71/246 |
| storm, p99 | 430, 154, 135 | 362, 314, 127 | 441, 435, 451 |
| a rack cut off, p99 | 617, 89, 121 | | 368, 650, 352 |
| 300 killed, p99 | 524, 230, 213 | | 229, 552, 328 |
| bursts of 20,000 | 264 to 565 | | 201 to 269 |
| bursts of 200,000 | 1,430 and 2,144, no refusal | | 1,941 and 1,912; 2,747 checks refused |

The first round missed 3 targets: 200 ms for the storm, and 350 ms for the rack and for the 300. Bursts of 20,000 were slower, which is also a miss.

### On 16 machines

3 nodes of 8 cores, the load on 4 cores, and 12 machines of 6 cores for the servers; 11 in each second pair, after one was lost. In each run the worst machine lost 0.9 to 2.3 cores to its host.
The build is `4585b4c` with the changes of `967e18e` and `c1568b1`. Scenarios lasted 10 or 12 s. There are 2 runs of each, and not 3.

| | target | adaptive | `b708eb6` |
| --- | --- | --- | --- |
| steady, p50/p99 | no worse | 42/126, 33/61 | 40/67, 59/187 |
| storm, p99 | 200 | 107, 107 | 476, 420 |
| a rack cut off, p99 | 350 | 83, 119 | 439, 435 |
| 300 killed, p99 | 350 | 144, 187 | 313, 435 |
| bursts of 20,000 | no slower | **356 to 398, 198 to 322** | 187 to 218, 194 to 219 |
| bursts of 200,000 | no slower | **2,020 to 2,307**, 1,564 to 1,631 | 1,619 to 1,732, 1,672 to 1,700 |
| healthy checks refused, in all of these | 0 | 0, 0 | 41, 623, all in the large bursts |

The steady wait was worse in one pair and better in the other; 3 more steady runs of the adaptive build gave 52/106, 40/106 and 51/112. **Bursts miss their target**, as in the first runs. We have no profile of that.
In the slowest run the ordinary writes' median doubled too, while the agents' CPU time halved, so our guess is that the batch interval had grown.

**A storm of 10 minutes** had waits of 50/180. Of 1,192,896,984 healthy checks none was refused, and 4,859 waited, or 0.4 in 100,000 against a bound of 10. The p99.9 was 792 and the longest wait 1,388.
In each of the 10 seconds that had a wait of over 300, some machine lost 2 to 3.6 cores.

**A feeder killed or frozen** for 3 s, 4 times in 45 s, refused none of 90 million checks. The waits were 49/155 and 63/240, and 668 and 366 checks waited.
Our first 2 runs of this looked just as good, but their faults had never fired: they are 2 of the steady runs above.

| network | build | steady, p50/p99 | storm, p99 | slowest burst | refused |
| --- | --- | --- | --- | --- | --- |
| 1% of packets lost, each way | adaptive | 84/171, 71/135 | 152, 128 | 270, 229 | 0 |
| | `b708eb6` | 74/134 | 420 | 273 | 0 |
| 2 sites, 30 ms apart | adaptive | 133/419, 116/200 | 389, 305 | 464, 256 | 0 |
| | `b708eb6` | 91/132 | 450 | 255 | 0 |

Each run made 72 million healthy checks, of which at most 343 waited. In one burst scenario with loss, the ordinary writes' p99 was 846, and we do not know why. Packets were of up to 60,000 bytes, and the kernels resend early.
**Distance costs the adaptive build more than the old one**: the median lease grew to 165 to 215 ms, some reached 1.5 s, and the steady wait was longer in both runs.

### With the policy for overload

`8915a91` includes [that policy](../overload.md) (`36f9ed1`). It had 1 run of each kind, on 16 other machines, none of which lost over 0.8 cores. No healthy check was refused, with a frozen feeder either. **But it is slower under faults.**

| | steady, p50/p99 | storm, p99 | bursts | other p99s |
| --- | --- | --- | --- | --- |
| a clean network | 40/61 | 122 | 209 to 227; 200,000 in 2,092 to 2,118 | a rack cut off 64; 300 killed **515**; a feeder frozen 268 |
| 1% lost | 76/189 | **833** | 320 | |
| 30 ms apart | 143/265 | **1,281** | 346 | |

In each bold case some leases had grown to 1.5 s, and across 30 ms the median lease was 375 ms. Those storms cost more than `b708eb6`'s, and the 300 miss their target.
We suspect that the policy takes distance and loss for congestion, but have not run it beside its parent.

### Distance is not congestion

`0167cd2` [took most of that policy back](../overload.md#what-was-taken-back). We ran it on 16 machines of the same sizes, with throwaway switches and counters. Each figure is 1 run, of 25 or 45 s for a storm. No storm refused a healthy check.

| storm, wait p99 | 30 ms apart | 1% lost |
| --- | --- | --- |
| `0167cd2` | 909, 982 | 245 |
| and keepalives are not rescues, and a feeder waits only for its own caches | 1,087 | 152 |
| **keepalives are not rescues, and a rescue is lengthened only for a lag of over a third of what it asks for** (the rule of `9040df2`) | 569, 258 | |
| the same, but always for a lag of over 100 ms (`e1d054b`) | 887 | 198 |
| `b708eb6` | 490; 835 when a node lost 3.4 cores | |

300 killed were back to 105 with `0167cd2`, but distance was not mended. Across 30 ms the fleet trailed the log by over 50 ms at a quarter of all ranges. A cache that asked directly just then got 16 times that lag,
and a write waited that long if the cache then failed. `status` hid this, since it shows the last lease granted and not the longest that is still valid. The 569 came from the run's first 3 s.
The run with 258 had the quietest nodes, which lost up to 0.6 cores against 0.9 to 1.5, so **part of the gain may be luck**.

The new rule could cost refusals under overload. So each of the 16 machines ran the starved scenarios alone, with 240 agents, once with the rule and once without. In the first 2 s starved nodes refused a mean of 777 checks in 100,000 with it and 688 without.
The medians were 468 and 106, and 8 and 11 of 32 runs were over 1,000. Starved links refused later on 3 machines with it, and on 1 without. The machines differed far more than the builds, but we cannot rule out a small cost.

### Why bursts were slow

**Feeders that take turns.** With `36f9ed1` a node held a range until three quarters of the *whole* fleet had its last one. It feeds only a third, so it waited for the other nodes, which waited for it.
With 45 agents on one machine, ranges were 32 to 45 ms apart after a burst, although a node's own caches had each within 3 ms. That lag kept the hold on. The older rule has the same dependence once a range has been out for 50 ms,
which may explain the doubled median above. But we could not reproduce that with `0167cd2`, whose median was 40 both as it is and with feeders that wait only for their own caches. So we left it.

**The slowest link.** In a burst of 200,000, the request took about 500 ms to reach a node and be parsed, 200 to 270 to be committed, and 100 to 310 to be applied. Half of the caches had its 765 kB about 400 ms later, and applied it in about 10.
The last took 1.0 to 1.6 s, with links that stood still for most of a second; we think that the tunnels drop packets. Neither reviewing the feeder more often, nor feeds that never yield, made a difference that we could tell from noise.
On these machines 12 such bursts took 1,735 to 2,940 ms with adaptive leases, 4 took 1,860 to 2,311 with `b708eb6`, and 2 took 1,990 and 2,210 with a fixed 500 ms. Bursts of 20,000 took 186 to 299, against 194 to 230. **We found no fix.**

## On 100 machines

`cb79c29` against `b708eb6`, in 3 alternating rounds with a new seed for each, and 10 s a scenario. 3 nodes had 8 cores, the load had 4, and 96 machines of 2 cores ran 12 or 13 agents each: 1,200 agents and 9,600 workers in all, with 2 million checks and 500 changes a second.
There were 1 million grants, since more would have taken too long to load 7 times. No answer was stale, wrong or unverified. Misses are in bold.

| | target | `cb79c29` | `b708eb6` |
| --- | --- | --- | --- |
| steady, p50/p99 | no worse | 82/**281**, 73/117, 69/193 | 88/145, 83/122, 138/348 |
| storm, p99 | 200 | **948, 209, 217** | 468, 451, 474 |
| a rack cut off, p99 | 350 | 173, 153, 202 | 484, 476, 480 |
| 300 killed, p99 | 350 | **508, 604, 555** | 233, 249, 549 |
| bursts of 20,000 | no slower | 412 and **521**, 295 and 425, 316 and 471 | 453 and 507, 582 and 605, 930 and 997 |
| bursts of 200,000 | no slower | **2,963 and 3,270**, 2,548 and **2,961**, 2,518 and 2,932 | 2,686 and 2,725, 2,699 and 2,847, 3,160 and 3,326 |
| healthy checks refused in those, of 20 million | 0 | **72,524; 4,955; 36,885** | 293,388; 227,122; 306,988 |
| and that waited | | 6,229; 6,201; 6,274 | |
| refused in the other 5 scenarios, of 97 million | 0 | 0, 0, 0 | 0, 0, 0 |
| and that waited | | 503, 575, 88 | |
| agents' cores, steady | | 6.3, 7.0, 6.7 | 8.5, 8.6, 8.4 |
| cores stolen from the worst node | | 0.6, 0.2, 0.5 | 0.5, 0.5, 3.8 |
| from the worst server, and from the load | | 0.3 and 0, 0.6 and 0, 0.6 and 1.0 | 0.3 and 0, 0.7 and 0.1, 0.7 and 0.9 |

The last round of `b708eb6` lost half a node to its host, so it flatters the new build. Steady waits were about twice those on 16 machines, with both builds, and we did not find out why. The median lease followed, at 160 to 200 ms, so a storm cannot cost less.

- **300 killed are slower than with `b708eb6`, in every pair.** Each time, writes stalled once for 700 to 840 ms, and the median lease was then 1.5 s. Those 300 are exactly the quarter that the fleet's lag ignores, so our guess is that they pass for congestion.
- **The storm's 948** was 1 stall of 1.4 s, just as the median lease had risen to 420 ms.
- **Bursts of 200,000 refuse checks** with both builds. They take longer than the 2 s for which a cache may trail the log.

**A storm of 10 minutes refused none of 1,192,920,871 healthy checks**, and 243 waited. **But its waits were 156/827, against a target of 200**, and the longest was 1,819. The median lease was 372 ms.
One node lost 3 cores to its host for the first 7 minutes. That is not the whole cause: in the last 2 minutes it lost under 1, and the p99s were 832 and 1,233. `b708eb6` had no such run,
but its short storms stayed under 480 even when a node lost 3.8 cores. **So on a fleet this slow, adaptive leases can cost a write more than a fixed 500 ms.** We did not run this build with `--lease 500ms` beside it.

## Not done

The run on 300 machines. We asked for 79 to 304 of them twelve times, over several hours, and no more than 36 were offered. Later we asked for 100, once, and got them. No fleet of 1,200 has held 60 million grants.
The baseline was not in the last rounds: it had 1 steady run of 5 s on 16 machines, at 58/199. The final build has not been run with lost packets or distant sites.

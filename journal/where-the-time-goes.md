# Where the time of a write goes

**Finding.** With 50 sites, a write spends two thirds or more of its time before its first server has it, or after its last one has. The servers' machines are mostly idle. What was full was each node's network stack, with the packets of 100 relays. With 10,000 servers that fed itself, and the fleet stopped. After the new loop it did not, but default settings are still over 40 times the limit. [The nodes' packets](packets-of-a-node.md) has what we changed.

## The questions for separate machines

One machine of 32 cores cannot hold the brief's fleet with its 60 million grants, nor 10,000 servers. Earlier runs on separate machines gave only the whole wait, and we guessed at its parts. We asked:

1. At full size and with default settings, when have half of the servers a write, when nine in ten, and when the last? How long does the reply take after that?
2. Are the machines computing, sending or waiting meanwhile?
3. Why are the last ones last?
4. What gives way first with 10,000 servers in 50 sites, at 500 and at 5,000 changes a second?

## The machines and the method

There were 106 virtual machines of 8 cores and 32 GB (AMD EPYC): 5 for the nodes, 1 for the load, and 2 for each of 50 sites, each with one relay and a hundredth of the servers. No distance was added. Packets crossed tunnels in user space, with a round trip of 2 ms, and the tunnels used the machines' own cores. **The hosts withheld about a tenth of the usual machine's cores, and over half of the worst's**, one of which was a node's.

The brief's size fits. The target's does not: 10,000 copies of 300 million facts take 38 TB, and we could have had 8 at most. So the runs of 10,000 servers have few grants.

    inforce-lab bench load|servers storm --servers 1200 --grants 60000000 --seed 7 --sites 50 --seconds 16 --trace

[`--trace`](../docs/benchmark.md#where-the-time-goes) reads every server's position twice a millisecond. The machines' clocks were compared to within 2.1 ms. The nodes' figures are from `/proc`, once a second. Each column is one run, with 500 changes and 2 million checks due each second, and a server failing every second.

## The limit

A write needs four round trips: from the client to the leader, from there to a majority, from a node to a relay, and from there to a server. At 2 ms each, and with a sync of under 1, that is **9 ms**. A server that falls silent must be waited out, and the shortest lease that a round trip and a turn allow is about 25 ms. That strikes more than 1 write in 100, so the limit at p99 is about **35 ms**. The bytes are no limit: 500 changes a second are about 20 kB for each server.

## Before the new loop, at `58f6dfec`

Times are in ms since the write was due. Each cell gives the median write, and then the median of the slowest 1%.

| | the brief, default clock | 1,200 servers, `steady`, 200,000 grants | 10,000 servers, `steady`, 200,000 grants |
| --- | --- | --- | --- |
| the wait, p50/p99; the limit is 9/35 | 382/1,338 | 211/586 | 391/19,922 |
| the first server has it | 211; 1,235 | 91; 626 | 116; 1,270 |
| half of them | 219; 1,242 | 97; 630 | 123; 1,281 |
| nine in ten | 230; 1,261 | 107; 637 | 135; 1,491 |
| the last | 277; 1,303 | 142; 699 | 217; 1,660 |
| the reply | 380; 1,409 | 211; 741 | 317; 4,357 |
| the tail was mostly: the reports and vouches | 82% | 56% | 16% |
| a stalled machine; a server that was late otherwise | 6%; 4% | 11%; 15% | 29%; 29% |
| a failed server; a healthy one that was waited out | 6%; 3% | 17%; 0% | 26%; 0% |
| the usual servers' machine: programs, kernel, disk, idle, withheld, % | 4, 12, 0, 73, 12 | 3, 7, 0, 81, 9 | 8, 15, 0, 63, 15 |
| the machine that was most often last: how often; its cores withheld | 28%; 61% | 7%; 51% | 35%; 63% |
| a node's own process, cores | 0.6 to 1.1 | 0.6 to 0.9 | 0.9 to 1.1 |
| its machine's kernel and tunnel; withheld, cores | 0.9 to 2.3; 0.2 to 4.7 | 1.0 to 1.8; 2.6 to 4.6 | 0.8 to 2.1; 0.1 to 5.1 |
| its machine waited for its disk, cores | 0.05 at most | 0.06 | 0.05 |
| its packets a second, each way | not counted | 42,000 to 53,000 | not counted |
| a check's call, p50/p99 | 67/159 | 0.001/0.013 | 0.001/0.024 |
| due checks that were made | 15% | 100% | 100% |
| healthy checks refused | 0 | 0 | **3.9 of 25 million** |

No answer was stale or wrong. The phases of the last column cover only the writes that half of the servers showed while they were watched, which leaves out the longest.

In the first column, four bursts of 20,000 took 817 to 1,359 ms. The median one reached its first server after 681, and its last after 737. Importing the 60 million grants took 393 s, during which the leader changed and one node fell behind. The fleet then needed about 210 s to load them.

**Two more runs of 10,000 servers never finished their 12 s.** One had the default clock, and one had `steady` with 5,000 changes a second and a million grants. We ended them after 84 and 70 s. The nodes took 70,000 to 85,000 packets a second each way, or about 40,000 where the host withheld most, and sent 700 to 2,900 a second again. They could not open connections to each other. Caches moved between their two relays several times a second, refused for seconds at a time, and dialled the nodes.

## What it says

- **The machines mostly wait, and for the nodes.** Spreading a write from the first server to nine in ten takes only 16 to 19 ms at any size. Cheaper turns would gain little here.
- **The nodes wait for their own network.** A node exchanged about 500 packets a second each way with each relay, whether the relay had 12 servers or 100. The log and the vouches queue behind those. With 40 relays, an earlier run's median was [53 ms](runs/release-0.2.md), though on other machines.
- **The last server is often on a machine that its host starves.** Three machines of the 100 had the last server in 21 to 58% of the writes, and each had lost a quarter to two thirds of its cores. The last tenth of the servers costs 35 to 80 ms.
- **A worker's own datagrams to the nodes must be rationed.** Two million checks a second would be over a million packets for each node, against the 80,000 that one took here.

Real network cards take several times more packets than these tunnels. That moves the point of collapse, and does not remove it.

## Our mistakes

One run was lost because the last run's agents were still alive, and `init` rightly refused to discard their history. We did not count packets in the first two runs. In the first form of `--trace`, any reply within 500 ms of a failure counted as that failure's, which was 45% of all writes. It must now also be twice as slow as usual. The cluster took 290 core-hours.

## The questions after the new loop

5. With fewer packets at the nodes, does the first server get a write sooner, beside the old build on the same machines?
6. Do 10,000 servers still stop, with either clock?
7. Do workers' own datagrams harm the nodes at the brief's size?

## After the new loop, at `01947411`

These were 106 other machines of the same kind, and the builds had no LTO. The hosts were kinder to the nodes this time, so **only the second and third columns can be compared with each other**. Each column is one run.

| | the brief, default clock | 1,200, `steady`: the old build | the same: the new | 10,000, `steady` | 10,000, default clock |
| --- | --- | --- | --- | --- | --- |
| the wait, p50/p99; the limit is 9/35 | 508/1,528 | 110/231 | 110/778 | 135/228 | 533/935 |
| the first server has it | 243; 272 | 24; 22 | 31; 750 | 22; 27 | 205; 214 |
| half of them | 254; 287 | 33; 31 | 40; 758 | 36; 40 | 218; 226 |
| nine in ten | 262; 294 | 41; 39 | 47; 765 | 44; 49 | 229; 235 |
| the last | 305; 335 | 82; 190 | 90; 832 | 120; 176 | 417; 425 |
| the reply | 496; 1,561 | 110; 250 | 110; 835 | 135; 231 | 530; 912 |
| the tail was mostly: the reports and vouches | 57% | 21% | 14% | 0% | 7% |
| a stalled machine; a server that was late otherwise | 6%; 1% | 44%; 31% | 57%; 12% | 71%; 26% | 54%; 18% |
| a failed server; a healthy one that was waited out | 35%; 0% | 4%; 1% | 14%; 3% | 2%; 0% | 21%; 1% |
| the usual servers' machine: programs, kernel, disk, idle, withheld, % | 7, 14, 0, 71, 8 | 3, 6, 0, 86, 5 | 3, 5, 0, 88, 4 | 10, 15, 0, 63, 12 | 15, 22, 0, 48, 12 |
| the machine that was most often last: how often; its cores withheld | 31%; 63% | 27%; 64% | 33%; 62% | 35%; 70% | 44%; 67% |
| a node's TCP packets a second each way, thousands | 126 to 172 | 65 to 97 | 43 to 57 | 74 to 83 | 100 to 154 |
| its datagrams each way, thousands | 9 to 12 | | | | 5 to 12 |
| the most that a node's host withheld, cores | 1.8 | 3.0 | 4.6 | 2.3 | 3.1 |
| a check's call, p50/p99 | 28/59 | 0.001/0.012 | 0.001/0.012 | 0.001/0.012 | 36/92 |
| due checks that were made | 19% | 100% | 100% | 100% | 13% |
| healthy checks refused | 0 | 0 | 0 | 0 | 0 |

No answer was stale or wrong. In the first column, the scenario of bursts waited 229/525, and its slowest burst took 1,064 ms. The import took 415 s, and the fleet loaded it in about 60 s. The second cluster took 143 core-hours.

- **10,000 servers did not stop, with either clock, and none refused.** That is one run each, and we did not run the old build at that size on these machines. So the kinder hosts may have a part in it.
- **A node's packets fell by two fifths** with 1,200 servers, and the median did not move. The new build's p99 was worse. Its slowest writes were slow before their first server, in a run in which two nodes lost about half of their cores. We did not trace them.
- **80,000 packets a second is no fixed limit.** These nodes took twice that.
- **Default settings are far from the target.** With a proof for every check, the datagrams reach their bound, and most checks wait for a round through their agent and its relay. Those rounds triple the nodes' TCP packets, and a write takes over 200 ms to reach its first server. Requests that share proofs, and witnesses, were not run here.

## What stands in the way

1. **With the default clock: the relays' rounds.** A relay that trusts no clock begins a round as soon as the last has ended, whenever a check waits. Those need a budget that follows the number of relays, as renewals have.
2. **With a steady clock: the last tenth of the servers**, which takes 40 to 75 ms, on machines that lose two thirds of their cores. A write waits until a stalled relay's lease has run out, or the relay has run. Only shorter leases for relays, or relays on quieter hosts, can shorten that.
3. **The 22 to 31 ms before the first server**, against a limit of 7. The trace does not yet divide them among the client, the log and the relay.

## The questions after the cadence

8. What do 10,000 servers wait in a storm, beside `b8d87f4a` on the same machines, near and with half of the sites 80 ms away?
9. With default settings, are all 2 million checks a second made, and what does one cost, with witnesses and without?
10. What do a rolling upgrade from 0.3, and the loss of the leader and one more node, cost under load?

## Ten sites first

A fifth of the fleet was enough to find what broke: 5 nodes, and 10 sites of 3 relays on 30 machines, with 400,000 checks a second. Each cell is one run of 12 s, and the two columns had different hosts.

| a write's p50/p99 | `79a578e2` | `8f739f68` |
| --- | --- | --- |
| 240 servers with witnesses, a proof for 10 checks | 97/207 | 137/272 |
| the same with a proof for each check | 98/178, with 63% of the checks made | |
| 2,000 servers with witnesses | 273/373, and **14,130 healthy checks refused** of 4.8 million | 312/1,912, and 1 refused |
| 2,000 servers, `steady` | 99/182 | |
| 240 servers, `steady`, as nodes and relays are upgraded from 0.3; as the agents are | | 63/121; 77/139, with no refusal, and 186 at the longest |

The first column showed servers that [lost their witnesses at each stall](late-proofs.md) and fell on the nodes, and caches that [kept going back to a starved relay](the-cadence-of-relays.md). In the second run of 2,000, one host withheld about 80% of its machine, whose 67 servers are missing from the counts. The median write waited 263 ms for servers, half of the time for that machine's relay.

## After the cadence, at `3d1517f6`

These were 106 more machines of the same kind, with 200,000 grants. The new build had no LTO, and 0.3 had. So the servers, the sites and the checks were at the target's size, and the facts and the rate of changes were not. The two builds took turns:

| a storm of 10,000 servers, `steady` | first | second | third, with `--trace` |
| --- | --- | --- | --- |
| the new build, p50/p99 | 154/273 | 166/283 | 150/213 |
| `b8d87f4a` | 228/659 | 216/1,033 | 206/4,484, and 15% of healthy checks refused |

The ratio of the middle p99s is 0.26, against a target of a half. The goal of 125 is missed. No other run refused on a healthy server, and no answer was stale or wrong.

| | 0.3, `steady` | new, `steady` | new, default clock | new, witnesses |
| --- | --- | --- | --- | --- |
| servers; sites; checks to a proof | 10,000; 50 | 10,000; 50 | 10,000; 50; 10 | 1,200; 33; 10 |
| the wait, p50/p99; the limit is 9/35 | 206/4,484 | 150/213 | 293/675 | 153/258 |
| the first server has it | 40; 753 | 25; 26 | 77; 448 | 33; 103 |
| half of them | 50; 793 | 39; 41 | 90; 463 | 41; 111 |
| nine in ten | 61; 1,028 | 51; 54 | 105; 476 | 50; 121 |
| the last | 146; 2,336 | 138; 225 | 256; 657 | 119; 229 |
| the reply | 201; 4,059 | 150; 234 | 292; 682 | 154; 272 |
| by the receipts: queue, commit, servers, outside the node | | 3, 20, 117, 7 | 17, 50, 191, 9 | 11, 17, 107, 13 |
| the tail was mostly: a stalled machine; a server that was late otherwise | 41%; 22% | 74%; 26% | 59%; 40% | 57%; 30% |
| a failed server; the reports and vouches | 28%; 9% | 0%; 0% | 1%; 0% | 4%; 9% |
| the usual servers' machine: programs, kernel, disk, idle, withheld, % | 9, 17, 0, 59, 14 | 9, 14, 0, 58, 18 | 16, 24, 0, 40, 18 | 6, 17, 0, 60, 16 |
| the machine that was most often last: how often; its cores withheld | 16%; 49% | 27%; 73% | 26%; 68% | 48%; 62% |
| a node's incoming TCP packets a second, thousands | 62 to 111 | 65 to 71 | 75 to 98 | 59 to 65 |
| its datagrams, thousands | | | 5 to 14 | 0.2 |
| a check's call, p50/p99 | 0.001/0.06 | 0.001/0.013 | 20/92 | 2.8/55 |
| due checks that were made | 98% | 100% | 116% | 100% |

The 116% is a backlog from before the storm, so checks in that run were up to 11 s behind their schedule at p99. The earlier default run had a proof for each check and other hosts, so its 533/935 cannot be compared with this one.

When the leader and one more node were frozen for 6 s under 10,000 `steady` servers, the longest write took 574 ms, against a target of 500. Nothing was refused. That is one run.

- **The tail is now the hosts' stalls.** Nine servers in ten have a write after 51 ms, and the last takes 87 more, on machines that lose half to three quarters of their cores. The reply then follows in 12 ms, where 0.3 took 55.
- **The cadence did not bring a node's packets down to its budget.** It counts 12,000 messages a second, and the kernel counted five times as many packets. We did not separate the log's ranges and TCP's acknowledgements from those.
- **The commit takes 17 to 20 ms against a limit of 3.** It is the largest part that is ours, and we have not traced it.
- **Not run:** distant sites, 10,000 servers with witnesses, an upgrade at that size, and 60 million grants with this build.

All the clusters of this round of questions took about 255 core-hours, of which [the half hour at 300 million facts](the-hour.md) took about 50.

## The questions for the finished release

11. With default settings, what do 10,000 servers in 50 sites wait and what do their checks cost, if each site has 3 witnesses? That needs 150 machines, since two relays on one kernel count once.
12. What do both builds wait when half of the sites are 80 ms away?
13. What do an upgrade from 0.3, and the loss of the leader's site, cost with 10,000 servers?
14. What is these machines' round trip under load? We have taken the idle 2 ms for the limit, and a rehearsal on 12 small machines showed 3.5 at the median and 18 at p99.

## The finished release

The 5 nodes and the load had machines of 8 cores, and each site had 3 of 6 cores. Two of those ran a relay, or all three where the site had witnesses. So the servers, the sites and the checks were at the target's size, and the facts (200,000) and the changes (500 a second) were not. Without a clock, 10 checks shared a proof.
Build A is `15ac96d3`. Build B is the packaged binary of `fa7d0aee`, which adds [the changes against overload](bugs/private_caches_collapse.md), and after which only `inforce sync` changed. We began with A in the belief that it had them. These are all the runs, in order. **No answer was stale or wrong.**

| | build | servers | clock | wait: p50/p99/longest | a check: p50/p99 | healthy checks refused | withheld over the whole run, %: usual; worst machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3 | 10,000 | `steady` | 13,392/16,008/16,949 | p99 0.07 | 62% | 9; 44 |
| 2 | A | 10,000 | `steady` | 149/227/248 | 0.001/0.013 | 0 | 11; 41 |
| 3 | A | 10,000 | witnesses | 344/648/752 | 5.0/109 | 1 | 12; 52 |
| 4 | 0.3 | 10,000 | `steady` | 7,828/12,656/13,016 | p99 0.07 | 66% | 12; 48 |
| 5 | A | 10,000 | `steady` | 148/203/223 | 0.001/0.013 | 0 | 11; 44 |
| 6 | A | 10,000 | default | 21,510/33,043/33,527 | 0.2/88 | **99%** | 10; 57 |
| 7 | A | 1,200 | witnesses | 160/268/299 | 3.2/42 | 0 | 10; 44 |
| 8 | B | 10,000 | witnesses | 444/**10,244**/10,538 | 4.5/143 | 341 | 16; 58 |
| 9 | B | 10,000 | `steady` | 163/230/266 | 0.001/0.013 | 0 | 9; 42 |
| 10 | B | 10,000 | default | **stopped after 110 s** | | | |
| 11 | B | 10,000 | witnesses | 445/656/716 | 4.7/134 | 0 | 16; 55 |
| 12 | 0.3 to B: nodes and relays; then agents | 10,000 | `steady` | 2,901/11,641/13,104; 165/11,437/11,957 | | **37%; 17%** | 13; 54 |
| 13 | the same | 1,200 | `steady` | 86/203/320; 80/123/172 | p99 0.013 | 0 | 6; 48 |
| 14 | B, the leader and one more node frozen for 5 s | 10,000 | `steady` | 155/802/989 | p99 0.013 | **3,721** of 37.5 million | 8; 50 |
| 15 | B | 1,200 | witnesses | 148/257/276 | 2.4/44 | 0 | 7; 47 |
| 16 | B | 1,200 | default | 152/227/291 | 20/59 | 0 | 7; 39 |
| 17 | B, half of the sites 80 ms away | 10,000 | `steady` | 244/389/430 | 0.001/0.013 | 0 | 10; 46 |
| 18 | the same | 1,200 | witnesses | 372/2,139/2,334 | 3.8/63 | 0 | 13; 40 |
| 19 | 0.3, likewise | 10,000 | `steady` | 506/17,155/17,836 | p99 0.016 | 6% | 11; 49 |

Runs 12 to 14 had no storm. In the upgrades the workers kept the SDK of 0.3, a node was restarted every 4 s, and then each site's relays in turn. With 10,000 witnessed servers, 93 to 99% of the due checks were made, and the slowest 1% were 8 to 16 s behind their schedule.
We ran out of time for a third near run of 0.3, and for three pairs with distant sites.

| | the limit | 5: 10,000, `steady` | 3: 10,000, witnesses | 7: 1,200, witnesses |
| --- | --- | --- | --- | --- |
| the wait, p50/p99 | 11/37 | 148/203 | 344/648 | 160/268 |
| the first server has it | 9 | 22; 23 | 41; 213 | 37; 37 |
| half of them | | 36; 38 | 56; 221 | 46; 46 |
| nine in ten | | 49; 52 | 74; 241 | 56; 55 |
| the last | | 138; 192 | 333; 659 | 118; 189 |
| the reply | | 147; 207 | 344; 684 | 160; 281 |
| by the receipts: queue, commit, servers, outside the node | 0, 5, 4, 2 | 3, 15, 121, 8 | 15, 24, 294, 8 | 13, 21, 109, 12 |
| the tail was mostly: a stalled machine; a server that was late otherwise | | 71%; 29% | 55%; 45% | 53%; 17% |
| a failed server; the reports | | 0%; 0% | 0%; 0% | 2%; 27% |
| the usual servers' machine in the storm: programs, kernel, disk, idle, withheld, % | | 8, 18, 0, 52, 19 | 14, 30, 0, 37, 18 | 5, 18, 0, 56, 20 |
| the machine that was most often last: how often; its cores withheld | | 24%; 73% | 29%; 50% | 29%; 68% |

The limit has gained a round trip, which we had forgotten: a write that arrives at a follower must go to the leader and back. On one idle machine, a commit took two round trips and 1.9 ms at every distance from 0 to 30 ms, so it waits for nothing else.

**What stands in the way.**

1. **Machines that their hosts stall.** With `steady`, nine servers in ten have a write after 49 ms, and the last takes 90 more. It is most often on a machine that loses 70% of its cores. The servers that fail on purpose cause none of the tail.
2. **The round trip is not 2 ms under load.** During run 9, a TCP handshake with a node took 3 to 18 ms at the median, and 12 to 485 at p99. So these machines cannot show a check of 2.5 ms at p99, and the commit's 15 ms is about two of their round trips.
3. **Without a clock, every proof is a packet.** The kernel and the tunnels use twice what our programs do. Without witnesses the proofs all go to the nodes, and [10,000 servers stopped the fleet](bugs/large_clockless_fleet_collapses.md). The same run had passed on the kinder hosts above, as had those of 0.3.

The machines took about 680 core-hours, with [the hour](the-hour.md#the-second-run).

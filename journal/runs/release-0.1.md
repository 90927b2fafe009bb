# The runs for release 0.1

This page lists every run behind [docs/performance.md](../../docs/performance.md). Waits are in ms. No answer was stale, wrong or unverified in any of them.
The product's code is the same from `c145341f` to `a39bf572`, except for the Java client. `2444e9e1` differs from it only by a tidying of the policy, whose simulation traces are identical, and by a fix to expiries.
More fixes followed, and [the last section](#after-the-last-fixes) has their runs.

"The release" on this page is the candidate that became `2b091fcb`, which joins the commits named here into one. [Many bug fixes](../bugs/README.md) came after it.

**Refusals are not quite comparable.** A check now waits for 1 s after a lapse, and at `a6aca4c` it waited for 300 ms. The checks that *waited* show the lapses of both.

## At full size

One run of `ce122429`, with seed 301: 1,200 agents, 9,600 workers, 60 million grants and `--share`, on the machines of the next section and 50 more. Each scenario lasted 100 s, and the six storms struck the same servers.
No machine was lost. The hosts stole up to 0.8 cores from a node.

| scenario | wait p50/p99/longest | healthy checks that waited, of 200 million | refused | check p99: the call, and from when it was due |
| --- | --- | --- | --- | --- |
| steady | 54/122/185 | 72 | 0 | 0.025, 1.11 |
| storm | 54/154/481 | 3 | 0 | 0.021, 0.98 |
| storm | 57/276/493 | 6 | 0 | 0.018, 0.92 |
| storm | 51/141/485 | 34 | 0 | 0.017, 0.95 |
| storm | 51/122/466 | 15 | 0 | 0.017, 0.95 |
| storm | 58/188/712 | 0 | 0 | 0.017, 0.98 |
| storm | 56/188/358 | 34 | 0 | 0.016, 1.05 |
| 25 bursts, of 202 to 286 | 53/179/353 | 7 | 0 | 0.016, 1.51 |

The 300,000 writes of all six storms had a p99 of 177. [The review of a6aca4c](../review-of-a6aca4c.md) measured 250 and 256 in storms of 30 s, on other machines.

## On 106 machines

5 nodes had 8 cores, the load had 4, and 100 servers' machines had 2. Traffic ran through tunnels in user space, so a packet cost far more than on a real network. The hosts stole up to 0.9 cores from a machine.
The runs are in the order in which they ran. A scenario lasted 12 s with 9,600 caches, 15 s with 1,200, and 20 s beside a slow node. The node's fault began with the scenario: 30 to 70 ms on all that it sent, a quarter of the CPU time that it had used, or a kill.

| seed | build | caches | scenario | wait p50/p99/longest | the same after 6 s | bursts | refused | waited | of healthy checks, millions | check p99 from due | median lease |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | `a6aca4c` | 9,600 | steady | 359/833/974 |  |  | 0 | 0 | 24 | 1.0 | 1160 |
| 201 | `a6aca4c` | 9,600 | storm | 1023/1640/1685 |  |  | 0 | 0 | 24 | 1.0 | 1254 |
| 201 | `a6aca4c` | 9,600 | burst | 348/1838/1950 |  | 1989, 1843 | 0 | 6 | 24 | 1.4 | 1231 |
| 201 | `2444e9e1` | 9,600 | steady | 393/1315/1430 |  |  | 0 | 3 | 24 | 1.0 | 508 |
| 201 | `2444e9e1` | 9,600 | storm | 439/1151/1254 |  |  | 0 | 0 | 24 | 1.0 | 527 |
| 201 | `2444e9e1` | 9,600 | burst | 392/2221/2340 |  | 2186, 1746 | 0 | 18 | 24 | 1.5 | 599 |
| 201 | `a6aca4c` | 1,200 | steady | 62/203/328 |  |  | 0 | 0 | 30 | 0.8 | 100 |
| 201 | `a6aca4c` | 1,200 | storm | 61/135/186 |  |  | 0 | 0 | 30 | 0.8 | 100 |
| 201 | `2444e9e1` | 1,200 | steady | 52/382/528 |  |  | 0 | 0 | 30 | 1.0 | 100 |
| 201 | `2444e9e1` | 1,200 | storm | 48/115/134 |  |  | 0 | 0 | 30 | 1.2 | 100 |
| 201 | `a6aca4c` | 1,200 | storm, a node delayed | 138/245/353 | 137/192 |  | 0 | 17 | 40 | 0.8 | 138 |
| 201 | `2444e9e1` | 1,200 | storm, a node delayed | 53/298/375 | 54/122 |  | 0 | 0 | 40 | 0.7 | 100 |
| 201 | `2444e9e1` | 1,200 | storm, a node starved | 46/345/443 | 45/199 |  | 0 | 16 | 40 | 0.8 | 100 |
| 201 | `2444e9e1` | 1,200 | storm, a node off | 48/163/331 | 48/116 |  | 0 | 6 | 40 | 0.9 | 100 |
| 202 | `a6aca4c` | 9,600 | steady | 364/623/677 |  |  | 0 | 0 | 24 | 0.9 | 1234 |
| 202 | `a6aca4c` | 9,600 | storm | 949/1594/1640 |  |  | 0 | 0 | 24 | 1.0 | 1130 |
| 202 | `a6aca4c` | 9,600 | burst | 350/1580/1678 |  | 1752, 1187 | 693 | 243 | 24 | 1.4 | 1118 |
| 202 | `2444e9e1` | 9,600 | steady | 281/541/620 |  |  | 0 | 0 | 24 | 1.0 | 509 |
| 202 | `2444e9e1` | 9,600 | storm | 350/883/1002 |  |  | 0 | 0 | 24 | 1.2 | 499 |
| 202 | `2444e9e1` | 9,600 | burst | 401/1548/1641 |  | 1786, 1611 | 0 | 18 | 24 | 1.3 | 607 |
| 202 | `a6aca4c` | 1,200 | steady | 56/82/107 |  |  | 0 | 1 | 30 | 0.9 | 100 |
| 202 | `a6aca4c` | 1,200 | storm | 54/138/206 |  |  | 0 | 0 | 30 | 0.9 | 100 |
| 202 | `2444e9e1` | 1,200 | steady | 42/189/320 |  |  | 0 | 6 | 30 | 1.3 | 100 |
| 202 | `2444e9e1` | 1,200 | storm | 46/119/136 |  |  | 0 | 0 | 30 | 1.2 | 100 |
| 202 | `a6aca4c` | 1,200 | storm, a node delayed | 142/242/307 | 143/214 |  | 0 | 1 | 40 | 0.7 | 134 |
| 202 | `2444e9e1` | 1,200 | storm, a node delayed | 52/265/348 | 53/166 |  | 0 | 1 | 40 | 0.8 | 100 |
| 202 | `2444e9e1` | 1,200 | storm, a node starved | 54/308/394 | 53/122 |  | 0 | 8 | 40 | 0.9 | 100 |
| 202 | `2444e9e1` | 1,200 | storm, a node off | 50/397/505 | 50/430 |  | 0 | 3 | 40 | 1.0 | 100 |
| 203 | `a6aca4c` | 9,600 | steady | 344/545/655 |  |  | 0 | 0 | 24 | 0.9 | 1247 |
| 203 | `a6aca4c` | 9,600 | storm | 987/1661/1697 |  |  | 0 | 0 | 24 | 0.9 | 1111 |
| 203 | `a6aca4c` | 9,600 | burst | 345/1834/1920 |  | 1927, 1311 | 708 | 72 | 24 | 1.2 | 1261 |
| 203 | `2444e9e1` | 9,600 | steady | 338/572/641 |  |  | 0 | 0 | 24 | 1.0 | 498 |
| 203 | `2444e9e1` | 9,600 | storm | 335/904/1006 |  |  | 0 | 0 | 24 | 1.0 | 504 |
| 203 | `2444e9e1` | 9,600 | burst | 346/1859/1912 |  | 2058, 967 | 0 | 7 | 24 | 1.4 | 527 |
| 203 | `a6aca4c` | 1,200 | steady | 46/71/83 |  |  | 0 | 0 | 30 | 0.9 | 100 |
| 203 | `a6aca4c` | 1,200 | storm | 44/117/139 |  |  | 0 | 0 | 30 | 0.9 | 100 |
| 203 | `2444e9e1` | 1,200 | steady | 45/80/104 |  |  | 0 | 0 | 30 | 1.0 | 100 |
| 203 | `2444e9e1` | 1,200 | storm | 45/114/131 |  |  | 0 | 0 | 30 | 0.9 | 100 |
| 203 | `a6aca4c` | 1,200 | storm, a node delayed | 149/655/855 | 147/190 |  | 0 | 4 | 40 | 0.9 | 138 |
| 203 | `2444e9e1` | 1,200 | storm, a node delayed | 57/321/387 | 56/118 |  | 0 | 0 | 40 | 1.0 | 100 |
| 203 | `2444e9e1` | 1,200 | storm, a node starved | 55/324/377 | 54/119 |  | 0 | 0 | 40 | 1.0 | 100 |
| 203 | `2444e9e1` | 1,200 | storm, a node off | 50/178/261 | 50/208 |  | 0 | 10 | 40 | 1.2 | 100 |
| 204 | `2444e9e1` | 304 | steady | 30/97/191 |  |  | 0 | 0 | 1 | 1.6 | 100 |
| 204 | `2444e9e1` | 304 | storm | 31/110/122 |  |  | 0 | 0 | 1 | 2.4 | 100 |
| 204 | `2444e9e1` | 2,400 | steady | 90/153/177 |  |  | 0 | 0 | 5 | 1.0 | 134 |
| 204 | `2444e9e1` | 2,400 | storm | 91/341/405 |  |  | 0 | 2 | 5 | 1.2 | 139 |
| 204 | `2444e9e1` | 4,800 | steady | 191/301/327 |  |  | 0 | 0 | 10 | 1.3 | 244 |
| 204 | `2444e9e1` | 4,800 | storm | 157/384/455 |  |  | 0 | 0 | 10 | 1.2 | 238 |

An earlier round, at `870c533d`, [went badly with 9,600 caches](../one-control-loop.md#a-gap-that-kept-the-nodes-full), and we changed the pacer. We then also replaced a node's machine from which the host was stealing 2 to 3 cores.
With 1,200 agents, that round gave 72/203 steady and 71/172 in a storm, against 64/106 and 71/197 for `a6aca4c`.

**Why 9,600 caches miss.** Each feeder sends about 15,000 messages a second, which is what its tunnel carries, so a round takes 125 ms and a lease 500. Whenever a node stalls, its round and its leases grow, up to 1.5 s.
A server has 8 such caches on several feeders, and a write waits for the longest lease. A burst is 160 MB from each node. On 36 machines, where packets cost less, single runs gave a storm p99 of 487 to 690, and bursts of 1.0 to 1.8 s.
[Delegated leases](../delegated-leases.md) are the way beyond.

**The steady p99 with 1,200 agents was worse in all three runs.** We have no profile of those stalls.

## On one machine

32 cores, 3 nodes, 1,200 agents, 500,000 grants, and 7 s a scenario. The three builds took turns, and the baseline ran under `a6aca4c`'s driver. Cells are p50/p99.

| | baseline, run 1 | 2 | 3 | `a6aca4c`, run 1 | 2 | 3 | `c145341f`, run 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| CPU-seconds that the host withheld | 2 | 80 | 12 | with the baseline's | | | 2 | 16 | 141, with the outside check |
| steady | 55/105 | 111/232 | 67/130 | 26/38 | 30/45 | 29/41 | 29/32 | 29/32 | 45/128 |
| a check's p99 from when it was due | 3.9 | 5.5 | 3.4 | 1.1 | 1.4 | 1.3 | 0.69 | 0.75 | 3.0 |
| cores of nodes and agents | 20.9 | 19.0 | 20.7 | 12.9 | 12.5 | 12.6 | 14.5 | 15.3 | 13.9 |
| storm | 73/477 | 137/513 | 85/491 | 27/105 | 30/114 | 28/104 | 29/97 | 29/99 | 34/101 |
| the slower burst of 20,000 | 468 | 578 | 418 | 382 | 253 | 224 | 257 | 285 | 266 |
| 300 servers killed | | | | 30/198 | 31/917 | 95/1,565 | 31/369 | 43/792 | 69/1,053 |

None refused a healthy check. In one more run of `c145341f`, starved nodes and starved links refused nothing, and their waits were 38/433 and 29/943.

**Why 300 killed servers miss.** The 300 agents start again on the machine that the nodes share, so every report is late for a while. The feeders take that for their own overload, and rounds and leases grow to 250 ms and 1 s.
We infer that from the leases. Before the gap could jump, one run at `d8672d4a` gave 30/280.

### More scenarios, before the last change to the pacer

The same kind of machine, in turns, with a noisy host that withheld 60 to 251 CPU-seconds a run. Refusals are per 100,000 healthy checks. The last four rows have 20 servers.

| | `a6aca4c`, run 1 | 2 | 3 | `870c533d`, run 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| steady | 36.5/53.7 | 29.7/43.0 | 29.4/42.7 | 29.7/52.8 | 28.9/33.2 | 29.4/34.6 |
| storm | 34.6/116 | 30.5/107 | 30.0/115 | 30.0/100 | 29.9/100 | 30.2/98.8 |
| rack-cut | 40.9/136 | 34.8/191 | 31.0/226 | 30.4/131 | 38.2/424 | 28.2/77.2 |
| restart-killed | 38.9/534 | 31.5/448 | 33.6/220 | 101/408 | 34.7/360 | 36.7/547 |
| restart | 37.1/517 | 29.9/335 | 30.5/507 | 66.8/406 | 82.2/719 | 30.7/456 |
| burst | 31.2/215; burst 301 | 28.9/161; burst 243 | 31.0/180; burst 268 | 44.7/455; burst 352 | 55.6/430; burst 304 | 29.6/368; burst 275 |
| burst-large | 34.0/2075; burst 3026; **refused 2.77** | 30.9/1222; burst 1638 | 33.7/1327; burst 1789 | 37.6/1650; burst 2108 | 35.4/1618; burst 2055 | 31.5/1480; burst 1961 |
| feeder-killed | 33.6/111 | 32.9/180 | 34.5/227 | 38.9/188 | 39.4/192 | 38.1/175 |
| feeder-frozen | 32.6/239 | 31.9/231 | 35.3/205 | 38.9/237 | 39.7/182 | 38.7/219 |
| leader-frozen | 32.4/260 | 32.0/257 | 35.1/271 | 40.9/315 | 40.6/274 | 46.9/277 |
| leader-killed | 31.0/305 | 32.1/300 | 35.5/364 | 38.8/234 | 39.8/160 | 39.3/276 |
| agent-paused | 29.4/93.0 | 28.8/105 | 29.4/99.4 | 29.2/83.7 | 29.0/82.7 | 29.3/82.5 |
| burst-singles | 30.0/977; burst 1507 | 29.3/561; burst 920 | 29.3/316; burst 898 | 29.5/385; burst 1119 | 29.2/362; burst 953 | 30.7/361; burst 1162 |
| nodes-starved | 32.7/571 | 32.5/594; **refused 106** | 33.0/583 | 34.2/455 | 30.1/439 | 30.1/392 |
| links-starved | 36.1/1979; **refused 210** | 37.8/2685; **refused 257** | 35.3/2212; **refused 261** | 31.1/947 | 29.9/995 | 39.7/1133 |
| steady, 20 servers | 4.30/6.05 | 4.61/6.55 | 4.21/6.03 | 5.01/7.24 | 4.83/7.00 | 4.92/7.25 |
| hostile | 4.98/10.5 | 5.27/11.3 | 4.88/11.0 | 5.97/15.1 | 5.85/12.9 | 5.67/13.2 |
| impostor | 4.49/858 | 4.82/859 | 4.39/858 | 5.27/237 | 4.92/231 | 4.81/236 |
| slow | 4.30/6.23 | 4.53/6.62 | 4.05/6.25 | 5.20/7.48 | 4.92/7.39 | 4.63/7.00 |

`hostile` kept within twice the steady p99 in 2 of 3 runs, at 2.1, 1.8 and 1.8 times.

### 20,000 single revocations

`cargo xtask bursts` at `c145341f`, on an idle machine. No write failed or moved to another node, and Node's client sent one twice in 2 runs. [retry-budgets.md](../retry-budgets.md) has `a6aca4c`'s times and the profile.

| client | all at once | 500 at a time |
| --- | --- | --- |
| Rust | 679, 722, 712 | 782, 679, 668 |
| Go | 788, 709, 739 | 660, 617, 628 |
| Node | 1,439, 1,471, 1,448 | 1,685, 1,231, 1,323 |

In turns with `b708eb6`, the nodes used 1.98, 1.70 and 1.92 CPU-seconds, against 1.42, 1.47 and 1.58. **That is 30% more, and misses the target.**

## Fault tests at the release

`verify` at full size [passed](fault-test-runs.md) at `2444e9e1`. The outside checker passed at `c145341f` on a machine of its own, with 3 and 5 nodes. Its latest expiry there was 807 ms late, behind requests of 250,000 tuples.
That run had 2 clusters at a time. An earlier one with 4, on a crowded machine, [broke promises 5, 15 and 16](fault-test-runs.md), and has not been repeated.
The simulation passed seeds 0 to 1,001,999 at `ce122429`.

## After the last fixes

Since `a39bf572`, [a hiccup widens a round less](../one-control-loop.md#a-hiccup-that-became-a-250-ms-round), [spare threads keep their share of the CPU](../bursts.md#long-slices-in-place-of-a-low-priority),
[a rescue asks one more node](../overload.md#a-majority-was-one-too-few), and a cache keeps its feed link until the next is open. These runs are of `3eebb3ce`. The release differs from it only in [where a batch of entries begins](../bounded-entries.md#what-waits-behind-the-largest-request).
We did not repeat the runs on 106 machines, or with 9,600 caches.

### Full size, cut short

The machines were of the same shape as before, and the seed was 401. They took so long to start that our allowance of machine time ran out after two scenarios of 30 s.
The load writes its results only at the end of a run, so **we recovered its 30,000 waits from a dump of its memory**. The servers' results are their own files.

| scenario | wait p50/p99/longest | healthy checks that waited, of 60 million | refused | check p99: the call, and from when it was due | cores stolen from one node |
| --- | --- | --- | --- | --- | --- |
| steady | 103/216/257 | 10 | 0 | 0.022, 1.25 | 1.6 |
| storm | 82/191/288 | 8 | 0 | 0.020, 1.11 | 1.4 |

The medians are 1.5 to 2 times those of `ce122429`, and the import took 179 s against 100. The starved node may explain that, and one machine shows no such change. **But one run on other machines cannot rule out a regression.**

### Full size, on the release

With more machine time, we ran the release's code to the end, on new machines of the same shape. The run was `steady`, 6 times `storm`, and `burst`, with `--servers 1200 --grants 60000000 --share --seconds 100 --seed 501`.
No machine was lost. The host of one follower stole 0.3 to 3 of its 8 cores throughout, and more in the second half. From the fifth storm on, a second node lost up to 1.4. **The README gives this run.**

| scenario | wait p50/p99/longest | healthy checks that waited, of 200 million | refused | check p99: the call, and from when it was due |
| --- | --- | --- | --- | --- |
| steady | 68/182/245 | 209 | 0 | 0.021, 1.97 |
| storm | 53/123/238 | 1 | 0 | 0.017, 1.38 |
| storm | 58/160/305 | 119 | 0 | 0.015, 1.77 |
| storm | 55/157/318 | 242 | 0 | 0.015, 2.03 |
| storm | 75/212/501 | 159 | 0 | 0.015, 1.51 |
| storm | 81/174/384 | 116 | 0 | 0.015, 1.57 |
| storm | 97/338/737 | 93 | 0 | 0.014, 2.03 |
| 25 bursts, of 280 to 555 | 77/321/443 | 19 | 0 | 0.014, 1.70 |

The 300,000 writes of all six storms had a p99 of 208, against 177 at `ce122429`.

### The two builds in turns

To tell the build from the machines, `ce122429` and the release took turns on 5 nodes of 8 cores, with 1,200 agents on 30 machines of 4.
Each run was `steady storm burst --servers 1200 --grants 500000 --seconds 20`, with seeds 601 to 609. Cells are p50/p99, and refusals are of 120 million healthy checks.

| pair | steady: `ce122429` | the release | storm: `ce122429` | the release | slowest burst: `ce122429` | the release | refused: `ce122429` | the release |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 25/478 | 27/77 | 26/413 | 27/146 | 142 | 162 | **9,749** | 0 |
| 2 | 27/65 | 26/289 | 28/106 | 26/176 | 200 | 204 | 0 | 0 |
| 3 | 30/146 | 31/353 | 29/105 | 31/242 | 155 | 191 | 0 | 0 |
| 4 to 6 | | | | | | | **3,412**, 0, 0 | 0, 0, 0 |
| 7 | 26/76 | 23/315 | 24/99 | 25/361 | 154 | 144 | 0 | **1,709** |
| 8 | 30/364 | 24/369 | 28/197 | 25/440 | 190 | 149 | 0 | **4,875** |
| 9 | 27/453 | 27/437 | 24/255 | 26/248 | 520 | 159 | 0 | 0 |

We lost the waits of pairs 4 to 6, by releasing the machines before the load's files were copied. Pairs 7 to 9 ran on new machines. From pair 4 on, the release went first.

The medians and the bursts are level, so the higher ones at full size probably came from the starved node. **The tails do not settle the question.** Both builds have stalls of about half a second,
but the release's storm p99 was higher in 4 pairs of 6, with a median of 245 against 152.

We had guessed that the hosts paused the machines. From pair 4 on, a probe on every core and on each node's disk saw no stall of over 65 ms, so that was wrong.
The network is the next suspect. In pair 8, the refusals came from one machine, where a cache was suppressed for delaying writes. Over pairs 7 to 9 that machine had 1,309 TCP timeouts, and the other servers' machines had 19 to 319.
We did not time the network itself.

### One machine

The set-up is as above, on a quiet host that withheld 2 to 6 CPU-seconds a run. Cells are p50/p99. No run refused a healthy check.

| | baseline, run 1 | 2 | 3 | `a6aca4c`, run 1 | 2 | 3 | `3eebb3ce`, run 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady | 57/159 | 57/134 | 65/117 | 25/185 | 25/35 | 27/39 | 28/32 | 28/31 | 28/31 |
| a check's p99 from when it was due | 4.5 | 4.5 | 4.5 | 4.1 | 1.4 | 1.4 | 0.69 | 0.66 | 0.69 |
| cores of nodes and agents | 21.0 | 20.9 | 20.7 | 13.8 | 13.9 | 13.4 | 14.9 | 14.0 | 14.6 |
| storm | 68/419 | 67/471 | 76/447 | 28/105 | 26/102 | 27/102 | 28/98 | 28/98 | 29/98 |
| the slower burst of 20,000 | 438 | 373 | 324 | 318 | 242 | 229 | 264 | 261 | 269 |
| 300 servers killed | | | | 29/989 | 29/446 | 29/404 | 31/681 | 30/263 | 31/266 |
| links starved | | | | | | | 30/916 | 30/838 | 30/1,081 |
| nodes starved | | | | | | | 30/430 | 30/417 | 30/387 |

The same runs went on beside 64 threads that spin for 70 ms in every 3.1 s. Cells are the p99.

| | `a39bf572`, run 1 | 2 | 3 | `3eebb3ce`, run 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| steady | 129 | 140 | 153 | 99 | 98 | 96 |
| storm | 547 | 181 | 125 | 101 | 99 | 100 |
| 300 servers killed | 697 | 691 | 293 | 317 | 335 | 297 |

### Single revocations again

The release's first three runs, on another machine, took up to 1,224 ms in Go and 2,386 in Node, which is about 60% more than [before](#20000-single-revocations). The clients' timeouts had changed, so we suspected them.
But `c145341f` is about as slow there. These are 5 runs in turns, as the median and the worst in ms. No write failed or moved, and at most 1 was sent twice.

| client | all at once: `c145341f` | the release | 500 at a time: `c145341f` | the release |
| --- | --- | --- | --- | --- |
| Rust | 732, 783 | 760, 899 | 799, 828 | 814, 820 |
| Go | 992, 1,104 | 1,061, 1,093 | 961, 1,055 | 940, 945 |
| Node | 2,271, 2,411 | 2,276, 2,549 | 1,984, 2,278 | 2,012, 2,214 |

The medians differ by at most 7%, and the ranges overlap. All at once is still 13% slower than 500 at a time in Go and Node, which misses the target. In Rust it is 7% quicker here.

### Fault tests

`verify` at full size passed at `3eebb3ce`, on the seed of the earlier runs (43375345).
On the release's code, the simulation passed a million seeds, and `.ci/run` passed all 31 stages on a fresh clone in 31 minutes. Each was run once to its end.

A new outside checker was written from the README and docs/ alone, by somebody who had not written the code. It is not in this repository. It tests all 19 promises with default flags, and caught the 25 breaches that were planted in its records.
Each run has faults, a flood, and then requests of 120,000 grants and of 250,000 tuples back to back. It counts a small write's 2 s from end to end, which is stricter than promise 5, and excuses no stall of the machine.

| build | clusters at once, on 32 cores | highest load | longest small write, s | latest expiry, s | verdict |
| --- | --- | --- | --- | --- | --- |
| `a39bf572` | 4, beside other work | 89 | 2.63 | 2.67 | **broke 5 and 15** |
| `a39bf572` | 4, on 8 of the cores | 92 | 7.46 | 6.56 | **broke 5, 15 and 16**; not repeated |
| `3eebb3ce` | 4 | 56 | 2.75 | 2.74 | **broke 5 and 15** |
| `d27ecc2f` | 4 | 63 | 2.24 | 2.24 | **broke 5 and 15** |
| `d27ecc2f` | 1, of 3 nodes | 34 | 0.94 | 0.93 | passed |

Every other promise held in every run. [Those failures all came behind large requests](../bounded-entries.md#what-waits-behind-the-largest-request), and are not mended.

The first run also found that a server which was cut off just after a burst held writes up for 0.4 s, although its last lease was 100 ms. It still held the burst's lease of 500 ms (N1).
**We changed the sentence in the guarantees** from "the server's last lease" to the longest that it holds, which is what `verify` had always judged by. A second reader agreed that this corrects the page, and changed the checker's rule to match.
The sentence has since been restored, and [the system changed to keep it](../bugs/lease_outlasts_its_renewal.md).

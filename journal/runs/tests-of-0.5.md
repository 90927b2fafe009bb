# Runs of the tests, on the way to 0.5

Every run is here, the failed ones too.

## CI, on 8 cores

| run | result |
| --- | --- |
| the first fixes, in a tree without `target/` | Stopped after 47 minutes, with most cluster tests still to come. The builds took 21.5 minutes. Other builds and tests shared the machine. Three stages failed, as below. |
| `e67c6fda`, in a fresh clone, with a full cache | All 43 stages passed, in 44.5 minutes. The builds took 12.4. |

- `tidy`: a link to a page that was not yet written.
- `verify-no-clock` broke `Available` once: a check waited 325 ms, against 300. Its server had not restarted. In that second, commits took up to 64 ms and queues 154 ms at every node, while we were deleting 18 GB from the same disk.
- `verify-upgrade` broke `Wait` once: 423 ms of running time, against 392. The write had queued for 227 ms behind a large request, and its commit took 137 ms. The simulation and other tests ran beside it, so it now [runs alone](../fitting-8-cores.md#tests).

## The wide run, on 32 cores

| run | result |
| --- | --- |
| the first fixes | All 14 stages passed in 565 s, with 721 cluster tests. |
| `e67c6fda` | 13 of 14 passed in 568 s, with 756 cluster tests. `verify-long` [broke `Available`](../bugs/cache_waits_beside_a_slow_leader.md). |

The host withheld about 4% and 1% of the time. To see whether that failure is new, `verify-long` then ran three times with each of 0.4 and `e67c6fda`, side by side. All six passed, which does not mend it.

## The scripts of known bugs

Independent testers wrote these. 394 ran on the first fixes, in the everyday build, 10 at a time on 32 cores.

| result | scripts |
| --- | --- |
| passed | 350 |
| still show their bug | 28, all of which also do on 0.4 |
| lacked QEMU, Chromium, nginx, PostgreSQL 18 or an SDK there, or cannot set their scene any more | 16 |

18 of the 350 had set no scene at first. Thirteen had been started in the wrong directory. Five pin large requests to the same 4 cores and had run out of time together; one at a time, they pass on both builds.

On `e67c6fda`, 271 of those that had passed ran again, and all passed. That leaves out those of crashes and of time.

## Two frozen nodes, on one machine

These are release builds of `99dc770c` and `a5e33e85`, in 3 alternating pairs on 32 cores. The two differ in more than [the](../bugs/thaw_makes_every_cache_seal_again.md) [two](../bugs/refusals_starve_their_cache.md) fixes, and we did not measure each alone.

```sh
inforce-lab bench storm --servers 1200 --grants 50000 --seconds 10 --seed 7
inforce-lab bench node-site-frozen --nodes 5 --sites 3 --servers 1800 --workers 1 --grants 2000 --checks 18000 --changes 20 --seconds 10    # on 8 cores
inforce-lab bench steady relay-frozen node-site-frozen --nodes 5 --node-distance 10ms --sites 3 --distances 20ms,85ms,150ms --grants 50000 --servers 1200 --seconds 7
```

| | 0.4 | with the fixes |
| --- | --- | --- |
| 1,800 agents on 8 cores: healthy refusals, of 180,000 | lost; 38,323; 41,984 | 0; 0; 0 |
| 1,200 in distant sites, two nodes frozen: healthy refusals | lost; did not end; 17% | 0; 0; 0 of 14 million |
| the same: the longest write, ms | lost; unknown; 67,935 | 538; 514; 507 |
| a storm's p99 with `steady`, ms | lost; 41.0; 41.8 | 46.1; 40.7; 40.5 |
| seconds that the host withheld | 15; 6; 7 | 21; 4; 4 |

The first run of 0.4 was killed after 270 s, before it had printed its figures. 740 of its processes were still there when the next storm began, which probably explains the 46.1. No answer that was verified was stale or wrong.

## Independent testers

| who | found | of those, mended |
| --- | --- | --- |
| of the core, on 0.4 | 3 | 0 |
| of clients and connectors, on 0.4 | 8 | 3 |
| of the operator's tools, on 0.4 | 12 | 2 |
| of the fixes to filters, the guard and lone nodes | 7 | 7, two of them in part |
| of the fixes to releases | 9 | 7 |
| of the fixes to the feed | 8 | 4, two of them in part |
| of the fixes to sessions and certificates | 4 | 0 |
| of the second fixes to filters, releases and the feed | 3 | 0 |

The tester of the core also recorded 2.7 million decisions and 43,700 requests, under 897 faults on 1 to 7 nodes. Nothing was lost, stale or applied twice. The testers of the fixes ran that check on none of them.

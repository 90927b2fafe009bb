# Verifying the tree

**`verify` judges the two tiers of leases apart, and its long lines are proxies that report their own lateness.** This stands.

## Two tiers in the checker

Before, "one lease" was the longest that a majority of the nodes had granted to a server. Now a server needs any one relay's lease, and only relays need a majority.

| the fault | a server must refuse, and a write may wait, for |
| --- | --- |
| A server is unreachable. | its own lease, as any node saw it, or the fixed one |
| A site is cut off, or a relay fails. | the lease that a majority had granted to those relays |
| A majority is down, or a server's one node is cut off. | the longest that a majority had granted to any relay |

Two bounds are wider than they were, and both follow from the mechanism. With a fixed lease, a server may now answer into an outage for as long as its relay's lease lasts, and dead nodes do not say how long that was, so the checker allows 2 s.
And a relay that dies may have granted leases that no look saw, so a server's lease counts as at least 110 ms. No lease of the flat design was under 100 ms, so that is as strict as before.

One bound became narrower by accident. A burst used to lengthen leases to 500 ms, so `verify`'s requests of 2,000 changes had 750 ms in all. With leases that stay short they had 360, and a run failed when one took 400 ms.
Small writes at later positions had been acknowledged 250 ms before it, so no cache had delayed it, and only its own reply was slow. Such a request now gets at least 750 ms again. We first added 390 ms to any bound, which a second reader found to loosen the one for fixed leases. The writes beside it get nothing more.

## What the first runs found

| seen | cause |
| --- | --- |
| A healthy server with a fixed lease refused when its relay was cut from the nodes. | It stayed with that relay until the relay's own lease had ended. Mended. |
| A server 85 ms from the nodes waited for up to 860 ms, while one of its two relays was out. | After one late turn it preferred a node's relay to the one that was left. Mended. |
| Twice, all servers' checks waited for 120 to 350 ms, about 0.1 s after an old leader came back from a cut of 10 s. Once, servers in two places waited for up to 460 ms. | **Not known.** The load average was 200 to 330 on 32 cores, and the same seeds pass at lower loads. All links run through 2 threads of the laboratory, which no stall monitor watches. |
| With no clock anywhere, rounds of 8 checks took over 300 ms, and more checks were refused than answered. | Probably the same load, since such a round is about 70 wake-ups in a row. It too passes at lower loads. |

A later set of 9 runs shared the machine with compilers, simulations and other clusters whose nodes had a higher priority, and 8 failed rules about time. None gave a stale or wrong answer.
One breach of `Refuse` was the checker's mistake. A server with a lease of 184 ms was cut off just as every node was killed, so no look saw that lease, and it counted as 110 ms. It now counts as the longest.
Two others are **not explained**. In one, the replacement of the leader on the roster did not complete in 30 s. In the other, a healthy server refused as `catching_up` while a node was deaf.

A trial monitor showed that the proxies' threads do stall for 100 ms and more on a starved machine. We did not keep it, because a product that flooded the proxies would then excuse itself.

## A promise that the tree narrows

The fault "cut all nodes from each other" used to cost no refusal, because each cache reached every node itself. A node's own relay then holds one lease of three.
Only a cache that holds the nodes' leases could avoid that, and that is the flat path. The fault is now two: one cuts only the links of the log and of vouches, and nobody may refuse.
The other cuts all links, and then servers in sites must answer, while the others must refuse. The proxies tell links apart by the application protocol in the TLS hello, which is not encrypted.

## Does it catch a broken relay?

Each run had 3 servers, fixed leases of 500 ms and 20 s of faults. Both mistakes are now mutants.

| the mistake | faults | rules broken |
| --- | --- | --- |
| none | on a site | none |
| The relay reports what it has, without waiting for its caches (T3). | servers that hear nothing | `Fresh` 31,431 times, and `Prefix`, `Monotonic` and `Available` |
| It grants a whole lease while any of its own is left (T1). | 5 mixed faults on a site | **none**: the only one that stopped its leases lasted 0.6 s |
| the same | the site is cut off 6 times | `Fresh` 5,341 times, `Refuse` 4,064, and `Prefix` and `Monotonic` |

## The writes that waited for 4.3 s

[Earlier checks from outside](runs/promise-checks.md#the-last-builds) saw that with 5 nodes whose links were delayed by 20 to 80 ms, and suspected the one Python process that delayed them. It had been up to 3.6 s late itself.
`verify --nodes 5 --node-distances 40ms,160ms,80ms,120ms,60ms` now gives such delays with proxies in Rust. On the flat code, 4 runs of 40 s without faults acknowledged 23,132 writes. Their longest waits were 0.54, 0.87, 0.92 and 1.0 s, on a busy machine, where the proxies were up to 117 ms late.
All 4 passed. The slow runs had also logged dials that got no connection in 2 s, and the node whose logs we searched had none. So we put the 4.3 s down to that process. We did not run it again beside the new proxies.

## Why four scenarios on private caches took over 170 s

Nothing hung. With `cc27b581` at a quarter of the size, on a quarter of the cores, `floor steady storm burst --shape private` took 139 s:

| step | seconds |
| --- | --- |
| the cluster, the certificates and the import | 6 |
| starting 2,400 workers, while those that run take the cores | 23 |
| starting 2,400 bare processes for `floor` | 9 |
| 4 scenarios of 20 s, with their warm-ups and the wait for calm | 101 |

The scenarios take that long at any size, and at full size there are 4 times as many certificates and processes to start. Allow 5 minutes, or give `--seconds`. The benchmark now prints the time after each scenario.
In that run the old `burst` also made healthy servers refuse 8% of their checks.

## A fault of the laboratory

`verify --binary` with a build of 0.1 took 100 GB of memory. That build's export has another header, the reader of grants files repeats such an error for ever, and `verify` collected each one. It now stops at the first.

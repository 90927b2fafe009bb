# How reports reach the nodes

**Decision.** A cache reports its position only to its feeder, which passes many reports on to the other nodes in one message.

**Status: replaced** by [the lease tree](lease-tree.md).

## The problem

Every node must learn how far every cache has got, but only one node feeds each cache. A cache can tell all three, which is
the shortest path. Or it can tell its feeder, which passes many reports on in one message: a hop more, and a third of the caches' messages.

## Both, measured

`inforce-lab bench steady --seconds 8`, with 1,200 agents and 9,600 workers on a 32-core virtual machine (AMD EPYC) that ran nothing else.
Three runs each, taking turns. No check was refused, and no answer was stale or wrong.

| | run | wait p50/p99, ms | nodes' cores | agents' cores | processor-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- |
| to every node (commit `6229fa6`) | 1 | 52/135 | 5.2 | 7.0 | 39 |
| | 2 | 55/100 | 5.1 | 6.8 | 55 |
| | 3 | 50/75 | 5.2 | 6.7 | 18 |
| passed on in bulk (`3537f1f`) | 1 | 85/190 | 4.3 | 6.0 | 140 |
| | 2 | 42/62 | 4.9 | 6.3 | 26 |
| | 3 | 39/60 | 4.9 | 6.4 | 20 |

## The choice

In bulk. Its medians are 42/62 against 52/100, for 0.8 of a core less. It also had the worst run of the six, when the host was busiest,
and the host was busier for the other side in two pairs of three. The third pair, equally quiet, is the fairest: 39/60 against 50/75.

Three times the messages cost far less than three times the processor. The likely reason is that [the pause between ranges](pacing.md) adapts: dearer
ranges are sent less often (the nodes sent 6.1 MB/s against 8.3), so the cost shows as waiting instead.

We did not compare the two on separate machines, where the extra hop costs a real half round trip and each cache has its own processor.

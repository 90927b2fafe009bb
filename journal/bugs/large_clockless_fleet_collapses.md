# 10,000 servers that trust no clock can stop the fleet

State: open. No test shows it, since it has appeared only on separate machines.

**How it showed.** In [two runs of a storm](../where-the-time-goes.md#the-finished-release) with default settings, 50 sites and no witnesses, the fleet did not recover. In the first, writes waited for 22 s and healthy servers refused 99% of their checks. We stopped the second, which had [the changes against overload](private_caches_collapse.md), after 110 s.
No answer was stale or wrong. On the same machines, 1,200 such servers refused nothing, and nor did 10,000 with `steady`. On other machines, an earlier build had served the 10,000 with a p99 of 675 ms.

With witnesses, one run of three held up writes for 10 s and refused 341 checks. The slow receipts named relays, and the slowest writes followed a server's failure. That run had the changes against overload, and so did one of the two that passed, so we cannot say whether they had a part in it.

**Cause.** We have not traced it. During the second collapse, the hosts withheld 34, 45 and 52% of three nodes' cores, and the nodes could not open connections to each other. Their own processes used only 0.5 to 2.4 cores.
So we believe that their network is what is full. A node bounds the datagrams that it answers, but cannot bound those that arrive.

**Fix.** None. A server that has its host's clock sends no proofs.

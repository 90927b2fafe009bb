# Runs of the tests, on the way to 0.5

Every run is here, the failed ones too.

## CI, on 8 cores

| run | result |
| --- | --- |
| the first fixes, in a tree without `target/` | Stopped after 47 minutes, with most cluster tests still to come. The builds took 21.5 minutes. Other builds and tests shared the machine. Three stages failed, as below. |

- `tidy`: a link to a page that was not yet written.
- `verify-no-clock` broke `Available` once: a check waited 325 ms, against 300. Its server had not restarted. In that second, commits took up to 64 ms and queues 154 ms at every node, while we were deleting 18 GB from the same disk.
- `verify-upgrade` broke `Wait` once: 423 ms of running time, against 392. The write had queued for 227 ms behind a large request, and its commit took 137 ms. The simulation and other tests ran beside it, so it now [runs alone](../fitting-8-cores.md#tests).

## The wide run, on 32 cores

| run | result |
| --- | --- |
| the first fixes | All 14 stages passed in 565 s, with 721 cluster tests. |

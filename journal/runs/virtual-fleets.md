# 10,000 and 50,000 caches in virtual time

**Question.** Does the protocol keep its promises at the target's size, and at five times that, while relays die and a site is cut off?

The simulation's runs have only a few servers. So this uses the world of the protocol's own tests, which drives the same state machines, and checks promise 2 at every deadline and every vouch.

    cargo test -p inforce-protocol --test protocol -- --ignored scale:: --nocapture

There are 5 nodes side by side, and 50 sites of 2 relays at round trips of 3 to 150 ms. Each relay has one thread, which takes 18 µs over a message. Each scene has 500 writes in 1 s.
Five relays fall silent together, one of them in the farthest site, which is then cut off.

| caches | scene | median wait | p99 | longest | longest wait of a healthy cache's check |
| --- | --- | --- | --- | --- | --- |
| 10,000 | calm | 156 ms | 158 ms | 158 ms | 0 |
| | 5 relays die | 158 ms | 458 ms | 466 ms | 18 ms |
| | a site is cut off | 153 ms | 379 ms | 387 ms | 0 |
| 50,000 | calm | 164 ms | 165 ms | 166 ms | 0 |
| | 5 relays die | 176 ms | 464 ms | 472 ms | 79 ms |
| | a site is cut off | 161 ms | 425 ms | 433 ms | 0 |

On the protocol of `e6f88801`, no answer was stale, and no cache refused outside the site that was cut off. All in that site lost their leases.

Waits count from the commit. Nodes and caches take no CPU time, and nothing is lost or late. So these figures show what the protocol's own timing costs, and say nothing of real machines.

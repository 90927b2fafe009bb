# The guard's speed

**Decision.** The guard stays on hyper and on one work-stealing runtime. Without a clock, its connections share their proofs, and a request and its reply still have one each.

**Status: stands, and misses two of its three aims.**

| aim | measured |
| --- | --- |
| twice the requests of nginx with `auth_request`, on the same cores | 1.23 to 1.55 times |
| under 0.2 ms added at the median | 156, 166 and 206 µs. nginx adds 219 to 267 µs. Without a clock the guard adds about 0.45 ms |
| 10,000 connections closed in 150 ms | 9,800 in 142 to 221 ms on 8 cores, and 290 to 475 ms on 2 |

## The runs

```sh
crates/guard/benches/compare.py requests closing --seconds 2    # also --clock none, and --proxy 20-27
```

These ran on an idle virtual machine with 32 cores of an AMD EPYC, in release builds without LTO. The first version, 79a578e2, and this one ran in turn, three times each. The proxy and the agent share 2 cores. nginx 1.22 has the example's settings, with no sign-in and with every connection kept open. The application is an nginx that returns 1,000 bytes. `wrk` asks for 1,000 people, a few of them far more often, on 64 connections, or on one for the median. No request failed. In the third run of this version, the machine's cores waited 14 s for their host.

| | requests a second | p99, ms | CPU for each, µs | median alone, µs |
| --- | --- | --- | --- | --- |
| no proxy | | | | 93, 95, 113 |
| nginx and the agent | 25,725, 25,308, 25,372 | 8.4, 7.2, 6.7 | 76, 76, 78 | 318, 314, 380 |
| the first guard | 32,552, 27,782, 32,340 | 5.6, 25.7, 27.3 | 62, 70, 61 | 313, 277, 288 |
| **this guard** | 34,146, 39,265, 31,109 | 3.2, 2.6, 3.4 | 59, 51, 65 | 299, 251, 279 |
| the same, without keeping the headers' capitals | 31,332, 33,060, 27,463 | 3.4, 3.2, 4.7 | 64, 59, 70 | 254, 253, 322 |
| the same, with a loop for each core | 40,803, 42,449, 33,632 | 5.3, 5.8, 6.0 | 47, 44, 57 | 260, 260, 324 |
| no clock: the first guard | 7,492, 7,654, 6,976 | 55, 56, 70 | 258, 249, 277 | 550, 512, 547 |
| **no clock: this guard** | 34,826, 30,715, 30,106 | 2.7, 3.2, 3.4 | 56, 63, 64 | 554, 542, 580 |
| no clock: with a loop for each core | 24,089, 25,818, 15,020 | 6.4, 5.9, 9.5 | 65, 60, 98 | 588, 561, 831 |

The limit of 20,000 files allowed 9,800 idle WebSockets. Each range is of nine revocations, timed from the start of `inforce revoke` to its end. Every receipt counted 9,800 closed.

| | on 2 cores, ms | on 8 cores, ms | memory, MiB |
| --- | --- | --- | --- |
| the first guard | 318 to 459 | 163 to 210 | 302 to 365 |
| **this guard** | 290 to 475 | 142 to 221 | 121 to 137 |
| with a loop for each core | 335 to 462 | 123 to 148 | 125 to 160 |

So closing is no quicker than it was. The earlier 560 to 878 ms were those of a debug build on a busy machine. The memory fell because a WebSocket no longer keeps its handshake's buffers, and its own start at 2 KiB.

## Without a clock

The first guard gave each check a thread to wait in, and began a proof for nearly each. A request with a small body made at least four in turn: for its head, its body, that body's end, and the reply. Now:

- One task begins a proof for all the checks that have queued up, and waits for it in the event loop. That is the gain of over 4 times above.
- A short body is read before the request's check, so the request takes one proof.
- A stream reads on while its last piece is being checked, up to 256 KiB. It had passed one chunk in each round trip. Neither of these two was timed by itself.

**One proof for both a request and its reply was rejected.** [Q7](../docs/rules-servers.md) would allow it, and it would save about 0.14 ms here, or a whole round trip at a distant site. But pause the machine while the application works, revoke, and resume. The lease then seems to run, and the old proof passes a reply that was made after the receipt. That breaks the guard's one promise, and on just the machines that need proofs.

## Why not twice

These are CPU times for a request, in µs, on one core of a crowded machine. They ran in turn, three times.

| | |
| --- | --- |
| nginx and the agent | 118, 132, 112 |
| the guard | 71, 65, 60 |
| hyper's server and client joined, with no logic, timer or check | 46, 45, 48 |
| copying bytes between two sockets | 29, 35, 31 |

`perf` puts half of the guard's time in the kernel, nearly all in two sends and two receives. No function outside the kernel has over 3%, and the reads of the cache have 2%. On the idle machine, twice nginx would mean 38 µs. Scaled by this table, bare hyper would take about 42 µs there. So the aim needs a parser of our own that copies heads without building them. We would rather have hyper's reading of ambiguous requests.

Switching off the timers, the checks and the tokens one at a time showed nothing, since the same build varied from 33 to 57 µs on that machine. The guess that keeping the headers' capitals was dear was wrong.

## Why not 150 ms

One revocation of 9,800 took 910 ms of CPU on the crowded machine:

| where | ms | in parallel |
| --- | --- | --- |
| the guard's tasks, mostly in `close` and `epoll_ctl` for 19,600 sockets | 490 | yes |
| the agent's threads that sift the holds, revoke them and end them | 130 | no |
| the agent's HTTP, for revocations and confirmations | 120 | partly |
| the guard's threads that hear and confirm | 100 | no |
| the agent's main thread | 70 | no |

The first row alone rules out 150 ms on 2 cores. On 8 it takes about 70 ms, and the rest is the agent's and the command's. One hold for all the connections with the same check would remove most of that, but a receipt counts holds, so it needs a new rule.

## A loop for each core

[That design](attempts/guard-loop-for-each-core.patch) serves 8 to 19% more requests, and closes within 150 ms on 8 cores. But it doubles the p99, and without a clock it serves 16 to 50% fewer, probably since each proof wakes every loop. A queue of proofs for each loop should mend the second, at the price of as many times the datagrams. Many virtual machines have no clock by default, so it lost.

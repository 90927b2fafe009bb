# How long a lease should be

**Decision.** Every lease lasted 500 ms by default. That was the shortest fixed length that refused no check on a clean network.

**Status: replaced** by [short leases](short-leases.md), and then by [one control loop](one-control-loop.md). Today a lease's length adapts, from
100 ms to 1.5 s. The figures below still show what [a fixed `--lease`](fixed-leases.md) costs.

## The problem

A write waits out the lease of a silent cache, so in a storm the lease *is* the p99. But a short lease must be renewed
more often, and a healthy cache whose renewal is late refuses.

## On one machine

`inforce-lab bench steady storm --seconds 8 --lease L` at commit `4a10058`, with 1,200 agents and 9,600 workers on a 32-core virtual machine
(AMD EPYC) that ran nothing else. Three runs each, taking turns; the median, with the worst in brackets. Waits are in ms. No answer was stale or wrong.

| lease | steady p50 | steady p99 | storm p50 | storm p99 | healthy checks refused, in 100,000 | cores: nodes + agents |
| --- | --- | --- | --- | --- | --- | --- |
| 2 s | 32 (38) | 44 (119) | 446 (818) | 1,932 (1,965) | 0 | 4.6 + 6.0 |
| 1 s | 32 (33) | 46 (46) | 107 (303) | 962 (972) | 0 | 5.1 + 6.6 |
| **500 ms** | 33 (35) | 47 (48) | 41 (41) | 472 (481) | 0 | 5.6 + 7.6 |
| 250 ms | 42 (441) | 65 (833) | 39 (346) | 245 (667) | 0 (**1,381**) | 6.7 + 10.0 |

The host withheld 21 processor-seconds from the first runs of 2 s and 500 ms together, and under 8 from each other pair.

With a server failing every second, a lease of 1 s or more is being waited out about half the time or more, so the *median* suffers too.

250 ms halves the storm's p99 in two runs. In the other, with a quiet host, the fleet was saturated through both scenarios: the agents used 13 cores,
every steady write took over 100 ms, and 1.4% of healthy checks were refused. We did not find what tipped it over.

## On 20 machines

With 300 agents; [real-machines.md](runs/real-machines.md) has every run. On a clean network neither 250 nor 500 ms refused anything (three runs each).
With 1% of packets lost each way and 5 ms of jitter, 250 ms refused 380 to 633 in 100,000 (one run), 500 ms 0 to 111 (three), and 1 s none (one).
TCP waits at least 200 ms before it sends a lost packet again, which a 250 ms lease cannot absorb.

## The choice at the time

We chose 500 ms, the shortest that refused nothing in every run on a clean network. 250 ms has no slack, for a lost packet or for a busy processor.
Since links [resend early](packet-loss.md) it has refused nothing with 1% of packets lost either. On one machine 250 ms refused nothing either, but only if every hop resent early, which a default cannot count on.
With the whole fleet on separate machines, 250 ms refused 0.2 to 0.9 in 100,000, loss or no loss.

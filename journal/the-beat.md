# A common beat

**Decision.** In a stream of writes, all relays begin their rounds when the wall clock shows a multiple of one *beat*. Its length follows the queueing that the median relay measures. Their threads are [staggered over up to 14 ms](#staggering-and-slices), which came after the other sections.

**Status: partly replaced** by [the relay's pace](the-relay-sets-the-pace.md), which now sets the beat's length. On one machine it is quicker than before on fewer cores, and misses every target for the wait. [The policy](../docs/policy.md#turns) has the rules. [Datagrams](datagrams.md) came with it, and have since been removed.

Unless they say otherwise, figures are **single runs** of 3 or 4 s of `inforce-lab bench steady --servers 1200 --grants 500000 --seed 5`, on an idle virtual machine of 32 cores.
Variants followed each other on one fleet, by switches that were not kept. Its host withheld about a third of a core, and repeats of one variant differed by up to 40%. Waits are p50/p99 in ms. No answer in those runs was stale, wrong or refused.

## The problem

The median write waited 26 ms, against a target of 12. Turns were spread over a round of 18 ms, so some cache had always just had its turn, and every write waited a whole round.
Those 18 ms were a constant for a fleet that shares one machine. [On separate machines](runs/tree-on-machines.md) they applied to relays with 19 caches.

## The roofline

With a beat of R and turns that take the machine F in all, the median write waits for the commit, R/2 and F. The commit takes about 4 ms.
A turn costs about 130 µs at both ends, and the workers leave 24 cores, so F is 6.5 ms for 1,200 caches and 52 for 9,600. The log needs cores too, so R must be about twice F.
That gives **17 ms for 1,200 caches**, and for 9,600 at least 80 even if R is only F. A median of 12 ms needs turns of 80 µs, and one of 50 ms for 9,600 needs under 75.

## Each change by itself

| rounds | turns go by | wait | cores, nodes + agents | a check's p99, µs |
| --- | --- | --- | --- | --- |
| spread over 18 ms, as before | TLS | 29.8/77 | 8.6 + 8.5 | 8 |
| on a beat of 18 | TLS | 25.3/35 | 6.0 + 7.4 | 7 |
| spread over 18 | UDP | 28.0/56 | 8.3 + 7.5 | 26 |
| a beat of 14 | UDP | 20.6/28 | 6.3 + 7.6 | 8 |
| a beat of 10 | TLS | 38.5/56 | 8.0 + 11.4 | 14 |
| a beat of 10, twice | UDP | 26.1/50, 25.1/47 | 7.7 + 10.2 | 29, 41 |
| that, and no range wakes a thread whose caches all wait | UDP | 21.0/39 | 7.3 + 10.0 | 37 |
| a beat of 8, twice | UDP | 33.6/51, 35.0/57 | 8.0 + 11.3 | 53, 47 |
| a beat of 6 | UDP | 38.3/58 | 7.9 + 11.7 | 45 |

Bunched turns save a fifth of the cores, since a relay's thread no longer sleeps between two. Below about 12 ms the machine is too full, and the wait grows again.

These came later, with fewer allocations, a cheaper look at revocations and other work on the log, none of which was timed apart. Workers and driver add 6.1 to 6.6 cores, of which the driver has 0.3.

| beat | wait | cores | a check's p99, µs |
| --- | --- | --- | --- |
| **measured, about 16 ms**, 3 times | 22.5/87 on the new fleet, 22.5/31, 20.8/29 | 5.2 to 5.5 + 6.7 to 7.2 | 13, 9, 8 |
| the same in a storm | 21.5/47, and 62 at worst | 5.4 + 6.7 | 9 |
| fixed at 12 | 19.3/32 | 6.2 + 8.6 | 26 |
| 12, with short slices for all of a node's threads | 19.3/26 | 6.2 + 8.6 | 27 |
| that, and the usual slice for the agents | 18.1/27 | 5.8 + 8.0 | 7 |
| 12, short slices for all, and nodes at nice −10 | 22.4/43 | 6.6 + 9.1 | 28 |
| measured, with 3 threads in a relay and not 8, on a quiet host, twice | 22.9/31, 23.0/30 | 5.0 + 6.3 | 43, 37 |
| 12, with 3 threads: short and usual slices for the agents | 18.9/25, 17.0/27 | 6.5 + 9.0, 5.7 + 8.1 | 90, 6 |

The third steady run and the storm came after the row with nice −10, and the nodes still had that and their short slices.

**A check's p99 rose because an agent's short slice preempts workers.** It passes 1% of the checks once turns are frequent enough, and is back at 7 µs with the usual slice.
At first we kept the short slice, since on an overloaded server a probe's leases lapsed for 1.2% of the time without it, and 0.003% with it.

## How relays keep time

| option | verdict |
| --- | --- |
| The leader commits in batches, a beat apart | It slows every client that waits for its last write. Not built. |
| A round begins at every nth position | It needs the rate of writes, and a timer for the last. Not built. |
| A round begins once the last is in force | A silent server would stop all turns. Not built. |
| **Each relay's wall clock** | One field each way. A wrong clock costs what spread turns did. |

[An earlier common beat](pacing.md#the-options) was level with none. Its ranges were fixed as the round began, where a turn is now filled at the last moment.

## Wrong guesses

- **That a beat never needs over 10 ms, since idle caches have a turn that often anyway.** That draft chose 8 ms, and waited 19 to 55.
- **That a link's quickest report is its distance.** In overload caches move, each new subscription's first report is its quickest, and the queue vanishes from sight. With 1,600 private caches on 8 shared cores, that draft waited 1.5 s. Delays now count from the kernel's round trip.
- **That only turns with ranges need timing.** 9,600 idle caches on leases of 100 ms ask for 380,000 turns a second, which is 50 cores. We take this to be why runs of that shape with `floor`, which has no writes, did not finish.
- **That a thread with no queue should wait for a beat as long as its turns.** The turns of frozen caches then delayed writes, so it asks for three quarters.

## What is still weak

**9,600 private caches overload the machine.** One run waited 166/452 at a beat of up to 240 ms, where `cc27b581` had a median of 184. Its storm did not end within 125 s, so its checks were not reported.
Only a third of the messages were datagrams. By reading, the rest are moves, and each cache's 2 probes a second. A cache also wakes every 100 ms to review its home.

**The beat takes up to 0.9 s to rise**, so a stream that begins on a crowded machine overloads it at first, and leaves leases twice as long for some seconds.

**On 32 machines the first version was slower than spread turns.** With 10,000 agents it waited 278/472 to 355/453, against 264/421, although the relays took 1.0 core on a machine and not 1.75.
The median relay's beat overloaded the 3 or 4 machines whose hosts took 35 to 46%, and up to 19% of datagrams were sent twice.
So a thread that needs n beats now keeps every nth, the beat falls gradually, and the measured queueing delays a second sending. Those three came after every other figure above, and have been run only on shared cores, where noise hid any difference.

### A crowded machine collapses

`inforce-lab bench steady --shape private --servers 150 --seconds 4 --seed 5` puts 1,200 caches on 8 cores, here of a machine that was shared with compilers. No answer was stale or wrong.

| build | healthy checks refused in each run, % |
| --- | --- |
| `cc27b581`, with leases of about 500 ms | 0 |
| `a1a4c50e`, the lease tree with spread turns | 44 |
| the beat and datagrams | 9, 0, 19, 0, 23 |
| and the beat falls gradually | 8, 38, 23, 100 |
| **and a thread skips beats** | 44, 41, 49 |
| that, with the nodes at nice −6; the third row likewise | 55, 62; 100, 80 |
| the bold row, with [urgent turns paced in overload](attempts/pace-urgent-turns.patch) | 64, 51, 0.3 |

[The bug's page](bugs/overload_feeds_itself.md) has the causes and the fix.

## Staggering and slices

**The beat made checks late.** Counted from when it was due, a check's p99 went from 0.7 ms in `cc27b581` to between 4.7 and 7.3. We had looked only at the call's own time. For some milliseconds of each beat, agents and relays with short slices took every core.
Between machines the beat had also [doubled the agents' CPU time](runs/tree-on-machines.md#with-the-beat-and-datagrams) for no shorter wait.

Each row is two runs of 3 s, by the method above and through TLS, with [switches](attempts/ways-to-pace.patch). Slices are short unless a row says otherwise. No check was refused, and no answer was wrong.

| variant | wait | from due, p99 in ms | cores |
| --- | --- | --- | --- |
| all at once, on the measured beat | 25.5/35, 25.0/34 | 5.5, 5.2 | 4.9 + 6.8 |
| agents have the usual slice | 24.3/34, 23.7/33 | 3.0, 2.9 | 4.7 + 6.6 |
| agents have one of 10 ms | 25.4/35, 24.4/45 | 1.3, 1.2 | 4.8 + 6.6 |
| relays have the usual slice, at nice 0 | 27.1/37, 26.1/36 | 1.5, 1.4 | 5.0 + 6.8 |
| both have 10 ms, at nice 0 | 27.5/37, 25.5/35 | 0.89, 0.85 | 5.0 + 6.7 |
| all at once, on a beat of 16 | 22.9/32, 22.8/31 | 5.2, 5.2 | 5.0 + 7.1 |
| threads staggered over half of that | 24.9/31, 24.8/30 | 1.8, 1.6 | 5.7 + 7.9 |
| **staggered over all of it** | 25.7/31, 25.7/30 | 0.98, 1.02 | 5.7 + 8.1 |
| **that, and agents have the usual slice** | 24.5/30, 24.6/27 | 0.59, 0.56 | 5.3 + 7.3 |
| staggered over a beat of 13 | 22.7/28, 22.5/27 | 1.2, 1.2 | 6.9 + 9.5 |
| staggered over a beat of 20 | 29.9/34, 29.6/33 | 0.95, 0.89 | 4.8 + 6.6 |
| each thread's turns spread over a beat of 16 | 26.3/30, 25.7/29 | 1.1, 1.1 | 8.8 + 8.6 |
| that, with 2 threads in a relay | 24.8/28, 25.0/30 | 0.95, 0.98 | 6.5 + 8.4 |
| those in bunches of 8, on a beat of 11 | 39.5/51, 34.1/53 | 1.1, 1.1 | 7.3 + 10.8 |

So staggering alone takes 5.2 ms to 1.0, for 3 ms of the median and 1.7 cores. A thread still gives its turns in one bunch, which saves 3 cores over spreading them. The usual slice takes 1.0 to 0.6, and saves a core.
Long slices for all would have saved the common start, but then every write would wait behind the applications of the busiest server.

The spread is also the shortest beat, so a fleet of 1,200 or more has a turn at most every 14 ms. We have not measured what that saves between machines. The measured beat stays, since [overload](bugs/overload_feeds_itself.md) needs it.

**A cache now has short slices only for 2 s after a late lease.** With 16 agents beside 96 busy loops on 32 cores, single runs waited 6.8/24 with short slices, 8.6/31 with the usual ones, and 7.9/24 with this rule.

These are `steady storm burst` for 5 s each, on new fleets and in this order. The beat came to about 16 ms with a spread of 14.

| build | steady | storm | burst | from due: steady, storm, within bursts | all cores | the host withheld, s |
| --- | --- | --- | --- | --- | --- | --- |
| **as chosen** | 28.9/110 | 25.8/89 | 349 | **13**, 0.72, 34 | 22.3 | 5.7 |
| all at once, short slices | 27.7/40 | 28.7/67 | 200 | 6.6, 6.3, 29 | 19.5 | 4.1 |
| a spread of 17 | 27.5/31 | 27.5/64 | 183 | 0.69, 0.62, 22 | 19.7 | 1.8 |
| **as chosen** | 24.9/29 | 24.8/53 | 191 | 0.66, 0.59, 21 | 19.5 | 0.9 |

We did not find out why the first run was so poor. Its host was the busiest, and it directly followed the build. A burst still takes every core, and a storm's p99 cannot fall below the lease, which is 2.5 beats.

# Overload fed itself, until healthy caches refused

State: mended in the simulation and the protocol's tests, by [the relay's pace](../the-relay-sets-the-pace.md#the-guard-against-overload) and [the cache's](../the-pace-of-a-cache.md). It is open for agents of 0.3. The rest of this page is from before those changes, and its `known_issue_` tests now pass under other names.

**How it showed.** [A crowded machine](../the-beat.md#a-crowded-machine-collapses) refused up to half of its healthy checks, nearly all because leases ran out. With 1,600 caches, counters in one relay showed 14,000 to 35,000 requests and up to 3,300 new subscriptions a second, and **no turn at all** for seconds.

**Cause.**

1. A relay's thread read up to 128 links and datagrams in a pass, and took only 32 steps. Replies to probes and ends of subscriptions go before turns, and came to take every step.
2. A cache without a lease asked each of up to three relays every 50 ms, and kept moving. That kept the thread's passes full.
3. Any request counted as a turn's answer, and a move dropped the timing. So the pacer measured about 10 ms of queueing while most caches had no lease, and the beat stayed short.
4. Each waiting check woke every 20 ms, which for 9,600 workers is 480,000 times a second. This one was found by reading, and its share was not measured.

**Fix.** A pass has two more steps for each message that it has read. A cache asks and moves [less often while answers queue](../../docs/policy.md#choosing-a-relay). Only a request that reports a turn's ranges answers it. A check in a long lapse polls less often, so it may see a killed agent's successor up to 250 ms late.

These are single runs of `inforce-lab bench steady --shape private --seconds 4 --seed 5`, on 8 cores of a shared machine. The rows between the first and the last are drafts. No answer was stale or wrong.

| mended | healthy checks refused, %: 150 servers | 200 servers |
| --- | --- | --- |
| nothing | 17, 0 | 92 |
| cause 1 | | 64 |
| cause 2 | | 4 |
| cause 3 | | 96 |
| causes 1 and 2 | | 0.1, 0.01 |
| causes 1 to 3 | | 0, 0 |
| **all** | 0, 0 | 0 |

Asking only once in three cycles, whatever the queueing, failed seeds 177 and 216 of the simulation. A far relay that trusts no clock needs requests that overlap.

**What that left.** With 300 servers, drafts refused 6% and 39%, and two more did not end within 70 s. The round was at its limit of 250 ms.
A relay also answers moves and probes however full its line is. In the protocol's tests, a sudden bottleneck at every relay queued 1 s of messages within 160 ms, before the beat had risen. Neither a beat that rises after one spell nor more backoff ended that.

**Test.** `caches_whose_relays_are_all_overloaded_stop_moving_and_refuse_nothing` and `known_issue_a_sudden_tenfold_overload_of_every_relay_refuses_checks`, in the protocol's `pacing.rs`. The first holds the fix of cause 2, and no test holds the others.

**It also showed with 1,200 agents on 32 cores**, before the fixes. In 3 runs of `7b191abc`, the steady median was 23, 1,590 and 31 ms, and a storm's p99 60, 228 and 65. The second run refused 62% of its steady checks, while the host withheld 6 cores on average, and its workers took 18 cores in place of 6.
`cc27b581` refused nothing in the runs between them, with up to 3 cores withheld.

## Leases that outlast a stall

With those four fixes, 9,600 private caches still collapsed. A lease of 2.5 rounds leaves about one round for a stall. A trace of one relay's thread showed the median delay jump from 1 to 147 ms within half a second, at a beat of 80 ms.
So a lease now has three times the part of a round beyond 20 ms added, up to 300 ms. A cache also no longer wakes between long turns to review its home. The two were measured only together.

These are runs of `inforce-lab bench steady storm --shape private --seconds 8 --seed 5` on 32 cores. The first two rows alternated on one machine, and the third had another. No run that ended had a stale or wrong answer.

| build | steady median, ms | a storm's p99, ms | healthy checks refused when steady, % | a steady check's p99 from when it was due, ms |
| --- | --- | --- | --- | --- |
| `cc27b581` | 201, 186, 188 | 939, 850, 1,091 | 0, 0, 0 | 4, 1, 1 |
| `c0c1958b` | 1,779, 1,587, no end in 100 s | 2,172, 2,759 | 40, 20 | 1,141, 973 |
| **longer leases, and no datagrams** | no end in 75 s, 308, 311 | 930, 995 | 0, 0 | 71, 63 |

In the last row's first run, the cores waited 117 s for their host, against 1 s or less in the others. `cc27b581` met no such spell here. **So this shape is still slower than in 0.1, and can still collapse.**
We suspect that a collapse lasts because every link is dialed again after 2 s of silence. H4 bounds that time, so it was left alone.

The drafts below are single runs with 2,400 caches on 8 cores of a shared machine. They added up to 400 ms to a lease.

| draft | steady median; a storm's p99, ms | refused when steady, % |
| --- | --- | --- |
| relays of `c0c1958b` | 1,873; 1,945 | 6 |
| **longer leases, and no wake-up for a review** | 420; 1,106 | 0 |
| and a crowded home is always taken to be busy | 372; 1,284 | 0 |
| and the beat falls more slowly, and links are kept longer | 374; 1,282 | 0 |
| and turns are spread over three quarters of a beat | 501; 1,377 | 0 |

**Test.** `the_leases_of_a_crowd_outlast_a_stall_of_two_rounds`, in the protocol's `pacing.rs`.
Its first draft started the caches behind the bottleneck, and they lapsed for over 1 s before any stall. That is still open.

## One request at a time

In the test that is expected to fail, a relay's queue is 1.5 s long after 110 ms, and 9.7 s after 3 s. [An attempt](../attempts/one-request-at-a-time.patch) had a near cache ask a relay again only once that has answered. It also stays at its home, and drops its spares, while every relay is slow.

| draft | the queue after 110 ms | after 3 s | the longest lapse in 5 s |
| --- | --- | --- | --- |
| none | 1.5 s | 9.7 s | 4.4 s |
| one request at a time | 0.8 s | 3.9 s | 3.3 s |
| and no move to a relay that is as slow | 0.8 s | 1.2 s, and falling | 2.5 s |

The queue stops growing, but checks are still refused, so it was not kept. Every cache follows all three relays before its first late answer shows that they are only busy, and each relay then sends it ranges too.

## A window at the relay

No rule of the caches' can come in time. In 14 variants of one that spaces requests by the queueing, the queue was 0.7 s or more after 60 ms, and the longest lapse 2.6 to 4.4 s.
[A second attempt](../attempts/window-at-the-relay.patch) adds a window, as in TCP. Once 250 messages have followed the last range that was reported, the relay sends only one a millisecond.

| draft | the queue after 110 ms | after 3 s | the longest lapse in 6 s |
| --- | --- | --- | --- |
| a window of 250 | 0.3 s | none | 1.5 s |
| a window of 500 | 0.5 s | none | 6 s |
| **a window of 250, and spaced requests** | 0.3 s | 18 ms | 0.7 s |

So a design exists that refuses nothing in this scene. It was not kept, since 4 of the protocol's tests then fail, among them those of a stampede and of a fleet whose servers are all slow.
Only ranges are reported, so the relay cannot tell a full line from slow or frozen caches, and throttles the leases and answers that they need. It would take a receipt for every grant, and runs of real fleets on an idle machine.

## In the simulation

The simulation's relays now [have finite CPU time](../making-overload-visible.md). Three tests in its `overload/tests.rs` are expected to fail:

| test | what it sees today |
| --- | --- |
| `known_issue_late_answers_raise_the_caches_rate_of_messages` | When busy relays stall for 0.8 s, the caches send 6,831 messages in place of 2,926. |
| `known_issue_a_server_that_stalls_lengthens_its_own_lease` | After 5 stalls of 50 ms, its lease reaches 76 ms ahead, and its peers' 25. Every write waits for that when it next fails. |
| `known_issue_a_crowd_whose_relays_are_suddenly_100_times_slower_refuses_checks` | 250 healthy caches refuse 255 checks in 4 s, although each could have a turn every 200 ms. |

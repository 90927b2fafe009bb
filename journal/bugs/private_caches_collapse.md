# 9,600 private caches on one machine can collapse

State: open in part. Four things that fed the overload are mended. A machine that has no time to spare even when it is calm can still fail to recover, and no test holds that, since it needs real cores.

**How it showed.** In [four runs](../runs/cadence-and-crowds.md#9600-private-caches) of `inforce-lab bench storm --shape private`, healthy servers refused 23 to 38% of their checks, and writes waited for seconds. No answer was stale or wrong. The host withheld about 2 cores on average.
In [three later pairs with 0.3](../runs/tuned-figures.md#waits), both builds collapsed in the pair whose host withheld most, the new one more badly. In the other two, the new build refused nothing.

**Cause.** It also shows on 4 cores, with 960 caches and busy loops for 5 s. The fleet was still refusing 20 s after those had ended. A profile of each second showed that work *grew* once leases had lapsed, and left the relays' threads 2 to 7% of the cores where they had had 22.

| what grew | share of the cores: calm; collapsed | fix |
| --- | --- | --- |
| After 2 s of silence a cache closed its link and dialed (H4). A handshake costs many turns, and most dials timed out in the queue and were made again. | 0; 15 to 35% | The cache dials as before, but goes on reading the old link. If that answers first, the dial is given up. |
| A relay answered the hellos of dialers that had long since hung up. | part of those | It asks the kernel first. |
| Each refused check looked for a new region, by passing itself a descriptor. | 15; 35 to 48% for the workers | It looks only once its own region is closed. |
| A queue that never empties looks like distance after 4 s, and a distant cache asks every 50 ms. So late answers did raise its rate of messages. | 45; 55% for the caches once the others were mended, with a fifth of the turns | Requests overlap no more often than the relay's round, and a relay whose round is over 50 ms never comes to seem further away. |

The simulation had shown none of these. Its dials and refusals cost nothing, and its stalls were too short to pass for distance.

**A wrong guess.** A cache that has been starved wakes every 20 ms for a second (H7). Without that, the caches took just as much, so it stays.

**Figures.** [The runs](../runs/private-caches-on-4-cores.md) were on a crowded machine. With some room to spare, the fixes cut the refusals from 31, 31 and 32% to 17, 27 and 18, in runs of which the busy loops took 28%. Handshakes ended within 1 s of the loops, where they had gone on for 4 to 8 s. We have not run 9,600 caches since.

In virtual time, 400 caches behind a standing queue of 200 ms went from 5,536 messages in 2 s to 20,317. The limit on overlaps alone leaves 9,743, and with the rule on distance there is no rise. No test needs that limit, which is for caches that start behind such a queue. The other fixes were not measured one by one.

**Tests.** `a_queue_that_never_empties_does_not_raise_a_crowds_rate_of_messages` in the protocol, `a_link_that_seemed_dead_is_still_read_and_its_answer_saves_the_handshake` in the cache, `a_dialer_that_has_hung_up_while_it_waited_is_not_answered` in the link, and `a_lapse_costs_no_look_for_another_region_until_this_one_is_closed` in the worker.

**Cost.** A cache that really moves further from a crowded relay learns that only once the crowd has gone. Its leases are long meanwhile anyway.

**What remains.** This shape needs nearly every core at the longest round of 250 ms, so the guard against overload has nothing left to give. Such a fleet also takes long to start, since every cache needs its first handshakes. Give a machine with many workers an agent, so that they share one cache.

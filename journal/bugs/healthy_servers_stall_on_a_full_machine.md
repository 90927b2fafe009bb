# Healthy servers stall on a full machine

State: mended, as far as [the causes below](#causes) go. The first runs kept no record of moves, so not each of their stalls can be put down to one.

**How it showed.** In a full test run of `c5c61cc3`, 9 runs of `verify` shared about 27 cores, at a load near 75. Five of the 12 stages broke `Available`, and two of those broke `Wait` too. None gave a stale or wrong answer.

| stage | what happened | just before |
| --- | --- | --- |
| `verify-adaptive` | A check waited 411 ms. | A cut between the leader and the other nodes had healed. |
| `verify-absences` | Two checks waited 360 ms. | The old leader had returned. |
| `verify-private` | Checks on 3 servers waited 400 to 530 ms. | No node had had a fault for 2 s. |
| `verify-fixed` | 451 checks were refused, and a write waited 893 ms. | A muted node had returned. Later, a node was being replaced. |
| `verify-sites-fixed` | 32 checks were refused, and a write waited 808 ms. | A cut node had returned, and a relay was deaf. |

In the run before, of `68bf9924`, 11 of the 12 had passed. Three runs of 45 s that only cut, muted or froze nodes, on the same binary, all passed.

**Two suspects.**

- **The test's own network.** A run of `verify` used 1 core before the tree, and now uses 2 to 4, mostly in nodes that raise their priority. Every link passes through two proxy threads, which did not. The stall monitors hardly run, so they would not notice a busy thread being starved.
  The proxies now take the nodes' priority, and a stage weighs 7 cores in place of 3. No limit, workload or seed was changed.
- **A returning node's relay.** Four of the five came within a second of a node's return. A cache excuses its home for 250 ms while bytes flow and for 500 ms while it sends no log, and both are too long for the checker. Agents do not log their moves, so the records cannot show this.

**After that change**, the 12 stages ran once more on `eedc1212`, 4 at a time. Those five passed, and two others failed. So starvation is not the whole cause.

| stage | what happened | just before |
| --- | --- | --- |
| `verify-long` | Four writes waited 0.9 to 1.3 s, and all ended at 4.1 s. Each got a late position, so they waited to enter the log. | The servers had started 10 ms before the first. No fault had touched a node. Other tests ran beside it then. |
| `verify-sites` | A check at 85 ms from the nodes waited 1.97 s. | Both relays of its site had been stopped 0.3 s before. A majority of the nodes was killed 1 s into the wait. |

**The simulation.** With a least round of 15 µs for each cache in place of 5, the scene `storm` breaks promise 5 at seed 367: a write is delayed for over 190 ms. That tuning was not kept for small fleets, and the failure was not traced. About one seed in 1,000 has failed such a limit after any change of timing.

## Causes

A build that wrote down every message of every cache and relay ran `verify` for 14 minutes, on a shared machine at a load of 25 to 145. A healthy server's lease lapsed twice for over 100 ms, both times as a cut node returned.
Round trips to *all* relays then rose from under 10 ms to between 55 and 125 ms, although most of the relays had held the request for no time. So the returning relay was not to blame. We suppose that its handshakes took the CPU from the rest.

| cause | fix | test |
| --- | --- | --- |
| A cache moved every 20 to 80 ms, and each move ended its subscription, which made the relay drop the request that it had not yet answered. So a slow spell was paid for more than once. | The old home stays a spare until the new one has granted a usable lease. | `a_return_to_a_relay_that_has_just_failed_again_makes_no_check_wait` |
| With `--lease 500ms`, a cache left a silent home with 62 ms to spare. Any stall of that length at that moment made it refuse, and the checker excuses only those of 125 ms. In `verify-fixed`, a killed node took 680 ms to close its links. | It moves once the grant is late by an eighth of the lease. | `a_long_lease_outlasts_a_dead_home_and_a_stall_of_a_quarter_of_it_at_any_time` |
| Found by reading: a home that granted on time, with floors that it had not sent, was borne for 500 ms. Checks then met `catching_up`. | It has 100 ms, once half of the lease is gone. | `a_home_that_keeps_back_what_the_other_servers_have_is_left_in_time` |
| Found by the last fix: the time that a cache took to apply a range counted as its home's silence. | The wait begins when the range is published. | `when_every_server_is_slow_the_writes_wait_and_no_check_does` |
| Found by reading, after one refusal in a split: a check that had run out of time for something else, such as an expiry, made one last attempt. If that met a lapse of a few milliseconds, it was refused for the lapse. | It waits for that lapse like any other, and else gives the first reason. | |
| The checker, in `verify-sites`: it allowed a round of checks its detour, but asked only whether the first 300 ms were free of outages. The majority was killed within the allowed time. | It asks that of the whole allowed time. | |

The tree's first design rejected a spare, since "a standby's lease is of no use without its ranges". That holds for asking a new relay, and not for keeping the old one.
Agents now log each move, with its reason and how long it took.

At first a cache kept every relay that it had tried. One that had become slow then followed all 6 within a second, which would add to any overload. It now keeps two.

## The simulation's seeds

| seed of `storm` | cause | fix |
| --- | --- | --- |
| 1961, in the drill with the same limit as 367 | A server that had become distant went from relay to relay, and was counted at several. In a fleet of 2 that made it the median, so it got a lease of 230 ms. | Only one relay counts a cache, and a node believes a higher median only after 150 to 300 ms. |
| 1068 | A cache stopped reporting to its old home once that lease had ended by its own clock, which may be fast. The relay was still waiting. | It reports for a quarter longer. |
| 5432 and 5538 | [A change falls due late for a server that is alone at its relay](lone_server_costs_two_leases.md). | None yet. |

The two writes that waited 0.8 and 0.9 s with `--lease 500ms` were not seen again. Each followed a fault of one server, so they may be that bug too.

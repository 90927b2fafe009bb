# Healthy servers stall on a full machine

State: open. The cause is not established, and no test shows it on demand.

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

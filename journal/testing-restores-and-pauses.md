# Random tests of restores and paused machines

**Decision.** The simulation and `verify` run several histories side by side, and the simulation also stops clocks and reverts machines.
A judge excuses a stale answer only if nobody could have known better, and decides that without the protocol's own records.

**Status: stands.** [docs/testing.md](../docs/testing.md) describes the tests. Every figure here is from a machine that was busy with other work.

## The problem

Stale answers after a restore kept being found by reading, and never by a random test. The simulation restored at most once and rewound every node,
so old nodes never ran beside new ones. `verify` never restored. In neither did a clock ever stop.

## What the judge excuses

To a cache and a majority of old nodes that reach nobody who knows of a restore, nothing has happened. So some stale answers must pass.

| option | verdict |
| --- | --- |
| Excuse a cache that does not hold the founding record. | Not built. It asks the code under test, so a cache that forgets a record is excused. Nor could it judge the rule from before the records. |
| Count a party as knowing once it has had a message from one that knows. | Not enough alone, since a party that never asks is excused. |
| That, and also once it could have reached such a party for 6 s. | Chosen. |

An old node is held to heed only news that names its own history as replaced, since nodes pass no other record on. A server that is given a wholly new list of nodes
is held to remember only what was replaced (C9).

The simulated operator releases a restore without H4's wait, which gives more answers the chance to be stale.

In `verify`, the usual checker replays one log by position. Teaching it that a restore loses changes would have touched every rule. Instead each grant of a run
with restores changes only once, so the answers themselves show their history. That also works over HTTP, and so against release 0.1.0.

## Seen to fail

| code | test | result |
| --- | --- | --- |
| `e36d82ad`, before founding records | `foundings`, seeds 0 to 1,999 | 662 stale answers (seeds 1, 6, 7), 246 leases from nodes that could know that they were replaced (4, 5, 14), and 75 caches that never answered again (47, 55) |
| the same | the same, with every rehearsal made a restore | 237, 362 and 3 |
| release 0.1.0 | `verify --restores --seed 7 --only restore --duration 140s`, 4 servers | `Fresh` broke 1,894 times and `Retired` 434 times |
| a paused server that trusts its own clock | `pauses`, 100 seeds | 52 stale answers. A test keeps this, to show that the judge sees them. |

The first two rows leave out one rule of the old cache's driver, which refused a snapshot from a lone node of another cluster.

Mistakes were also put into the new rules, one at a time:

| mistake | of 1,000 seeds, these fail |
| --- | --- |
| A cache carries no record. | 29 |
| A cache ignores an unreplaced rival. | 17 |
| A retired node confirms rounds. | 2 |
| A cache follows a replaced history, unless it knows an unreplaced one. That differs only after a wholly new list of nodes. | 0 |
| A round's nonce is ignored. | 3 |
| Nodes allow nothing for the skew between hosts. | 0, and 7 once a fault hid a migration in exactly that skew |

## What the scene `pauses` found in the new rules

| bug | seeds | fix |
| --- | --- | --- |
| A machine went back to an incarnation that had left since the snapshot, and refused for ever. | 13 of 4,000 never recovered, nearly all for this reason | `69ec61df` |
| On the host's clock, nodes credited a reverted cache with the reports of the run that was undone, and vouched without waiting for it. | 99 of 1,600 | `69ec61df` |
| The first good reading of the host's clock, after only failed ones, vouched for leases from before a pause. The previous fix had brought this in. | about 14 of 8,000 | `80e7655c` |
| Nodes waited out 50 ms of skew on their own clocks, which may run faster than the host's. A migration that hid in the skew left a guest answering for under 1 ms too long. | about 1 in 3,500, such as 102811 and 106354 at `d1f951c1` | They wait 60 ms. |

The second was found by reasoning about the first, after 4,000 seeds had missed it. It needs most nodes to lag for longer than any fault then lasted.
The scene now has a fault that arranges that.

A revert that took 8 ms in all also gave a stale answer on the host's clock. That is now a stated assumption, and such reverts take 100 ms or more in the simulation.

## Wrong guesses

- A reverted cache's deadline was held to promise 4. It can rest on a reply to the undone run, but answers no check by itself. Now only such a cache's answers are judged.
- A feed link survived a revert for ever, so an idle cluster never sent the lost range again. No real link would.
- With a history of one node, duplicated refusals of a feed link multiplied until the feeder served nobody: 1 seed in about 17,000. A link now closes once.
- A trial fix that renamed a cache at every event took over 30 GB in each process. A run now fails once a million events are waiting.

## Runs

A million seeds have not been run. A seed of all three scenes takes about 160 ms of a core in a test build.

| scene | code | seeds | result |
| --- | --- | --- | --- |
| `storm` | `be08a0ac` | 0 to 14,999 | none failed |
| `foundings` | `be08a0ac` | 0 to 43,499 | none failed. The next batch stopped at 45805. |
| `pauses` | with the allowance of 60 ms | 100,000 to 122,999 | none failed |

## The emptied node

Seed 45805 of `foundings` gave a stale answer. An old node loses its disk, and a cache carries it the record of the restore. Until that node had caught up it had no history of its own,
so it showed the record to nobody. The other old nodes returned meanwhile, and served a cache that reached no new node.
To show every record would let one stray disk stop all servers. Since [the lease tree](lease-tree.md), whoever asks names its history, and is shown only the records that replace that one.
Any change gives a seed another schedule, so `an_emptied_node_stops_the_history_that_a_record_which_it_holds_replaces_and_no_other` forces this one. `an_emptied_old_node_that_has_heard_of_a_restore_retires_the_others` does so on real processes.

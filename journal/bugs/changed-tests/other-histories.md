# Changed tests: neighbours and new nodes of another history

These tests changed with two fixes from [the search among clocks and founding records](../../runs/clocks-and-foundings.md).

| test | change | why |
| --- | --- | --- |
| the worker's `neighbours` | The fake neighbour says that a higher origin replaces a lower one. No assertion has changed. | A real agent now says which histories its own replaces. |
| `roster::nothing_that_would_leave_the_caches_without_a_majority_goes_ahead` | After an add of an absent node, its removal must say that it is not a member, where it had to succeed. | Such a node no longer joins. The new `a_learner_that_has_died_is_given_up_while_a_voter_is_down` has the old assertion, also under load. |
| `foundings::a_rehearsal_can_be_inspected…` | The rehearsal's node becomes a learner while it runs on an empty disk, and then gets its own back. It used to be added while it was down. | The same. No assertion has changed. |
| `foundings::a_starting_node_stops_a_server…` | The backup of the retired node has `--at-retired`, and must fail without it. | Such a node gives out nothing unasked. |
| `verify --restores` | Its clients say that a rehearsal may take their changes. | So a rehearsal gets the same changes as before. |

## A model's second reading

All are as strict. The removal of a dead learner while a voter is down keeps its assertion, and must now also refuse no check.

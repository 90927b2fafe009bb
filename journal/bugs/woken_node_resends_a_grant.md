# A node that woke from a freeze sent on an abandoned grant, which undid a later revocation

State: mended.

**How it showed.** Independent testing of a1a4c50e froze a leader for 1.5 s while it staged 100,000 grants. The client gave up, and a revocation through another node was verified. The old leader woke and handed the request to its successor, and servers allowed again.
A follower that froze during an election did the same with single grants.

**Cause.** Rule N7 was applied once, before the first attempt. The log then waited for a leader and tried again by itself, and a job never looked again before its last entry.
Reading showed two more ways. A request lost its ticket once an attempt had any outcome, so neither the retry after an unknown outcome nor that of a model that must wait was looked at. And a batch was exempt as a whole if one of its requests was a provider's.

**Fix.** [The leader has the last word](../paused-nodes.md#a-pause-after-the-look). Each attempt names the moment of its node's look. The entry that would apply it is appended only if that node has been heard without a break since then.
The outbox now makes each attempt itself, after a look of its own. A ticket holds for all that a request proposes, and a batch has either only requests with tickets or none.

**Test.** The cluster tests of `pauses` hold a link, so that each attempt is at a known place when its node freezes:

- `the_leader_turns_away_an_attempt_that_was_on_its_way_when_its_node_froze`
- `a_follower_that_froze_while_it_had_no_leader_does_not_send_its_write_to_the_next`
- `a_leader_that_froze_with_a_write_appended_does_not_ask_its_successor_for_it`
- `a_leader_that_froze_inside_a_stage_does_not_send_the_request_to_its_successor`
- `a_staged_request_is_not_finished_once_the_node_that_sent_it_has_frozen`

Those of `pauses::silences` give the answers in every order that matters.

**Cost.** Nodes with a steady clock now ping each other too, 10 times a second. After a silence of 0.5 s between a node and the leader, that node's writes wait for one more round trip, and a request that was being staged is staged again.
A staged request no longer outlives the node that took it, so its client must send it again.

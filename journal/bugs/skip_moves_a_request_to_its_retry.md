# A skip moved a request to its retry

State: mended.

**How it showed.** The developer of [the rule for attempts](skip_moves_an_offboarding.md) found it by reading. A request grants, a later one revokes, and the first is sent again. If a skip made the first need more fuel, the grant was back.

**Cause.** An attempt keeps its fuel if a later entry works on the same request. The log did not show whether that came because the fuel had run out, or because a reply was lost.

**Fix.** The state machine now makes the log show that. A write that has run out runs out again unless it gets more fuel, and one that has applied never runs out. So only an attempt with more fuel, or a stage, says that an earlier one had not applied. A skipped write counts as having run out, so that its retry does not apply in its place.

| option | why not |
| --- | --- |
| Log the reply to a retry before it is sent. | That was the first fix. The note is missing if the node dies, or the sender leaves. |
| Lift the fuel of every attempt that an identical one follows, with no other rule. | It would move an offboarding ahead again. |
| Have the leader note each attempt that runs out. | It takes an entry each time, and the leader can die first. |

**Test.** The state's `a_request_does_not_move_to_a_retry_that_was_never_answered`, which also skips the request and its retry, `a_request_that_has_run_out_applies_only_with_more_fuel`, and `a_request_stays_at_its_retry_however_many_others_run_out_and_then_apply`.

**Cost.** The state remembers a write that has run out until it applies, or until it is forgotten as below. The retry of a write that had applied takes a second entry, and its reply waits for that commit.

**The second case.** In 0.3 a write is forgotten if, between an attempt and its retry, over 32,768 others run out and never apply, because their senders leave or they are refused. If the retry then needs less fuel, a skip can still move it to the attempt.

To refuse such a skip would take knowing how many writes had run out, and in the log one whose sender left looks like one that applied. So any retry that came 32,768 writes late and was never answered would forbid the skip, while the cluster is down.

**Its fix.** From the fourth edition on, the state forgets nothing by itself. Once 32,768 writes have run out and not applied, the leader lists them in the log, 1,024 to an entry, and only that entry has them forgotten. A skip reads the lists, and so knows that those attempts had not applied. Entries that 0.3 has written keep the gap.

| option | why not |
| --- | --- |
| Keep the most fuel of all that are forgotten, and rule that out for every write. | One sender's abandoned writes would give everybody's a second attempt, or a stage. |
| Keep a Bloom filter of them. | It fills up too, only later. |
| In doubt, repeat the request's removals at its retry. | A removal can lift a block. |

The tests are the state's `a_request_stays_at_its_retry_however_many_others_run_out_and_never_apply` and `a_write_that_has_run_out_is_forgotten_only_once_an_entry_lists_it`, and the node's `the_leader_lists_the_writes_that_have_run_out_once_they_are_many`.

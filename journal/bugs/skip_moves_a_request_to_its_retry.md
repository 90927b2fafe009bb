# A skip moved a request to its retry

State: mended, for entries from 0.3 on.

**How it showed.** The developer of [the rule for attempts](skip_moves_an_offboarding.md) found it by reading. A request grants, a later one revokes, and the first is sent again. If a skip made the first need more fuel, the grant was back.

**Cause.** An attempt keeps its fuel if a later entry works on the same request. The log did not show whether that came because the fuel had run out, or because a reply was lost.

**Fix.** The state machine now makes the log show that. A write that has run out runs out again unless it gets more fuel, and one that has applied never runs out. So only an attempt with more fuel, or a stage, says that an earlier one had not applied. A skipped write counts as having run out, so that its retry does not apply in its place.

| option | why not |
| --- | --- |
| Log the reply to a retry before it is sent. | That was the first fix. The note is missing if the node dies, or the sender leaves. |
| Lift the fuel of every attempt that an identical one follows, with no other rule. | It would move an offboarding ahead again. |
| Have the leader note each attempt that runs out. | It takes an entry each time, and the leader can die first. |

**Test.** The state's `a_request_does_not_move_to_a_retry_that_was_never_answered`, which also skips the request and its retry, and `a_request_that_has_run_out_applies_only_with_more_fuel`.

**Cost.** The state remembers the last 4,096 to 8,192 writes that ran out. If more than that run out between an attempt and its retry, and the retry needs less, a skip can still move it to the attempt. The retry of a write that had applied takes a second entry, and its reply waits for that commit.

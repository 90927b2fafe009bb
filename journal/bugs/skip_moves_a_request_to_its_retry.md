# A skip moved a request to its retry

State: open, in part.

**How it showed.** The developer of [the rule for attempts](skip_moves_an_offboarding.md) found it by reading. A request grants, a later one revokes, and the first is sent again. If a skip made the first need more fuel, the grant was back.

**Cause.** An attempt keeps its fuel if a later entry works on the same request. The log did not show whether that came because the fuel had run out, or because a reply was lost.

**Fix.** Before it tells a retry that its write had applied, a node logs that reply, as it does a refusal. The attempt that it names gets the fuel that it needs.
Lifting the fuel of every attempt that an identical one follows would move an offboarding ahead again.

**Test.** The state's `a_request_that_now_needs_more_fuel_does_not_move_to_its_retry`.

**Cost.** The retry of a write that had applied takes a second entry, and its reply waits for that commit.

**What remains.** If that node dies, or the retry's sender leaves, between the two entries, the log has no such note. Only applying the entry that crashes could then tell the two cases apart.

# After a skip, a later change ran out of fuel and vanished

State: mended.

**How it showed.** An independent tester of the operator's tools skipped a request that cut a role from 500 actions to 2. The next change of that role had been acknowledged, and was gone too, with no record.

**Cause.** It now had 500 actions to remove, on the fuel for 2. Only a request that did nothing but take away was given more.

**Fix.** After a skip no attempt runs out, unless a later entry shows that it had. A node that gives up on such a request logs that before it answers.

**Test.** The state's `a_change_that_now_needs_more_fuel_applies_unless_it_had_been_given_up`.

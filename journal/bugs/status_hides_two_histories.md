# One working server hid those that knew of two histories

State: mended.

**How it showed.** An independent tester of the operator's tools had, at `aab1c9f3`, a server that refused because it knew of two histories, and another that answered. `status` said nothing of the first.

**Cause.** The advice to amend was only part of an outage's advice, and there is no outage while any server answers. A server that is loading is not among the caches either.

**Fix.** The status has the field `two_histories`. `status` prints it, and `doctor` warns.

**Test.** `a_server_that_works_hides_none_that_knows_of_two_histories`.

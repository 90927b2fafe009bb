# ReadChanges went on past an unbinding without listing what the store had lost

State: mended.

**How it showed.** It was a tester's lead, confirmed by reading. A client that mirrored a bound store kept its memberships after the store was unbound, and heard of no later removal.

**Cause.** Shared tuples are listed by the store's present binding, and an unbinding removes none of them.

**Fix.** A token names the binding, and is refused under any other. A client then reads from the start, as after a restore.

**Test.** The cluster's `a_token_for_changes_from_before_an_unbinding_is_refused`.

**Cost.** A bound store's tokens are 9 characters longer.

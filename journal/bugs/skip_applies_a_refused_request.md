# After a skip, a request that had been refused applied

State: mended, for entries from 0.3 on.

**How it showed.** An independent tester of the core skipped a revocation. A later grant had got a 412 with `not_applied`, since its precondition needed what had been revoked. After the skip it was in force.

**Cause.** A skip judges later requests again, and the log did not say how they had ended. Working that out would take applying the entry that crashes.

**Fix.** A node logs `Declined`, with the reply, before it tells a sender that a write, an act or a provider's request was turned down. After a skip that reply stands. If the note cannot be committed, the sender is told that the outcome is unknown.
A tester of this fix broke the first attempt's connection, so that only its retry was noted. A refusal now holds for the earlier attempts under its key too.
Refusing every later request that has a precondition would have lost acknowledged ones, and missed refusals for want of a right.

**Test.** The state's `skips::outcomes`, and the node's `a_sender_hears_of_a_refusal_only_once_the_log_has_it`.

**Cost.** A request that the log turns down takes a second entry, and its reply waits for that commit.

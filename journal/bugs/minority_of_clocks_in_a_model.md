# A minority's clocks could still end grants early, around a change of the roster or after late gossip

State: mended.

**How it showed.** In a seeded model that drives the real clock through starts, changes of the roster, and lost or late gossip, the time that ends grants was ahead in 746 of 10,000 histories. In some it was ahead by the clocks' whole error. None of this was shown on real processes.

**Cause.** There were five.

1. A learner did not count itself among the learners that are heard. With one voter that was as far ahead, it could sign a certificate that lasts too long.
2. A node forgot a confirmed time only when the majority grew. One that was confirmed before the node was a member, or before it had any roster, could outlast that.
3. The last message of a removed node, if it came after the removal was applied, counted as a member's.
4. A right clock whose reading was delayed was outvoted by clocks that were just under 5 s ahead, although it had kept to the confirmed time.
5. With 3 wrong clocks among 7 members, the right one could be passed over for one that was under 5 s ahead of it.

**Fix.** A learner counts itself. A node forgets what was confirmed whenever the members or their roles change, and does not hear those that the change has removed. A clock is passed over only if it is more than 5 s behind both the others and the confirmed time.

**Test.** The log's `the_time_that_ends_grants_is_never_ahead` runs 10,000 histories in about 1 s, and each of the five causes made more of them fail. It passed 150,000 once. `it_keeps_up_once_the_clocks_are_right_and_a_majority_of_the_voters_is_heard` holds the other side, and the node's `a_learner_of_two_declines_on_the_word_of_one_voter` holds the signing.
The model's monotonic clocks are exact, and it does not check that servers refuse in time while clocks are wrong.

**Cost.** While the right clocks that are heard are no majority, one that is far behind delays expiries from a change of the members on, and so does one that has fallen behind gradually, until it is 5 s behind the last confirmed time. No format changed.

**Review.** A second reader found by reading that the new rules can only lower the time that ends grants, or raise the time by which servers refuse. The exception is the rule that ignores a removed node's last message: it can move either time both ways, but only to what the members' own clocks give. A node that is added back is heard again.

# A node that had restarted with its clock ahead let 2 clocks of 5 end grants for good

State: mended.

**How it showed.** All 5 nodes were killed, and 3 returned, 2 of them with their clocks 2 days ahead. One of those led, and a grant that had a day left was revoked, against promise 15. That was on real processes.
In a unit test, 2 clocks of 5 that were behind kept a grant from being overdue in the same way. So did those of a voter and a learner, beside 3 voters and 2 learners, and if they were ahead they ended it.

**Cause.** Fewer clocks than a majority [may outvote another](two_wrong_clocks_outvote_the_third.md) only if they have kept to a time that a majority had. But a node asks for the time from its start on, and until it has applied a roster, its own clock is a majority. So it remembered its wrong time as one that a majority had confirmed.
And learners' clocks were heard like voters', while only a minority of the roster was taken to be wrong.

**Fix.** A node forgets what a majority had confirmed whenever it learns that a majority is more nodes than it had thought.
Each learner that is heard raises the number of clocks that may be wrong by one, up to a minority of all the members. A majority of the voters is therefore still enough to tell the time. With a single learner, that number is as it was.

**Test.** The log's `a_time_that_was_confirmed_under_a_smaller_roster_lets_no_minority_outvote_another_clock`, `nor_does_one_that_was_settled_under_it_let_a_minority_prolong_a_grant` and `a_voter_and_one_of_two_learners_neither_end_a_grant_nor_prolong_one` each fail without their part of the fix.
On real processes the grant now outlasts 5 such restarts.

**Cost.** With 2 learners or more, one wrong clock can delay expiries while so many nodes are down that the right clocks are no majority of all the members. No format changed.

**Review.** A second reader wrote a seeded model of starts, rosters, gossip and wrong clocks. It shows this bug with the fix off, and it found [five more ways to a time that is ahead](minority_of_clocks_in_a_model.md), which are mended. One of them let a learner sign a certificate that lasts too long.
The model also shows that right clocks of a majority of the voters tell the time, whichever learners are dead.

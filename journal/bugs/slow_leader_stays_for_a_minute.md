# A leader that had lately handed over stayed for up to a minute, however congested it was

State: mended.

**How it showed.** It was found in the review of [another fix](throttled_leader_finds_no_successor.md). A node was slowed down, handed over, was healed, and led again. Slowed down once more, it still led 16 s later.
By reading, it would also have stayed behind [a link that lets no write through](congested_leader_keeps_its_term.md).

**Cause.** After a hand-over a node did not judge itself for 60 s, so that the leadership would not go round if it is the leading that makes a node slow.

**Fix.** In that minute, a slow leader commits empty entries, and steps down if one takes 2 s. One that is slow and still commits stays, as before.

**Test.** The node's `a_slow_leader_hands_over_once_a_minute_unless_it_can_commit_nothing`, on a simulated clock. No test congests a real link twice.

**Cost.** Such a leader adds up to 10 empty entries a second.

**Review.** By reading, the check can only end a term, which is always safe, and at most every 4 s. Nothing was found.

# A leader whose clock was ahead could make an emergency access last that much longer

State: mended.

**How it showed.** 3 real nodes of 5 had restarted, and 2 of their clocks were 12 hours ahead. Somebody broke the glass for 2 s. The access was set to end 12 hours later, and still allowed after all 5 nodes were running with right clocks.
An access may last 4 hours at most. By reading, one clock that was ahead did the same at a leader that had not yet heard any other.

**Cause.** The access counted from the leader's stamp, which follows most of the clocks that are heard. But it ends by [the time that a majority of the roster's clocks have reached](two_wrong_clocks_outvote_the_third.md).

**Fix.** An access begins at most 5 s after that time. While the leader has heard too few clocks to know it, the request gets a 503, and clients try again.

**Test.** `nor_does_it_prolong_an_emergency_access` in `inforce-node`.

**Cost.** If only 3 nodes of 5 have started, one clock among them that is behind shortens an access by as much, and if nothing would be left, the request gets a 503. The nodes cannot tell that from the case above, in which they are refused too. With 2 nodes of 3, both were already so.
The replies between nodes have one more kind of refusal.

**Review.** By reading, the fix uses only what the entry carries, so every node decides alike. It shortens no access while the running clocks are within 5 s of each other, be it on a single node or with one node down. A new leader has heard the clocks already, as a follower.
The fix had two faults. With one slow clock among 3 nodes of 5, it reported success for an access that was already over, and which made the nodes refuse their own checks as overdue. That request now gets a 503, and [the test](changed-tests/time.md) holds the boundary.
And an older entry could replay differently, so the formats of the log and of the archive were raised, and older ones are refused. Going through the other uses of an entry's time showed [one more bug](slow_clocks_prolong_tokens.md).

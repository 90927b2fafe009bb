# A leader whose clock was ahead could make an emergency access last that much longer

State: mended.

**How it showed.** 3 real nodes of 5 had restarted, and 2 of their clocks were 12 hours ahead. Somebody broke the glass for 2 s. The access was set to end 12 hours later, and still allowed after all 5 nodes were running with right clocks.
An access may last 4 hours at most. By reading, one clock that was ahead did the same at a leader that had not yet heard any other.

**Cause.** The access counted from the leader's stamp, which follows most of the clocks that are heard. But it ends by [the time that a majority of the roster's clocks have reached](two_wrong_clocks_outvote_the_third.md).

**Fix.** An access begins at most 5 s after that time. While the leader has heard too few clocks to know it, the request gets a 503, and clients try again.

**Test.** `nor_does_it_prolong_an_emergency_access` in `inforce-node`.

**Cost.** If only 3 nodes of 5 have started, one clock among them that is behind shortens an access by as much, so that its checks may be refused from the start. The nodes cannot tell that from the case above, in which they are refused too. With 2 nodes of 3, both were already so.
The replies between nodes have one more kind of refusal.

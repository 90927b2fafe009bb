# A minority's clocks that were ahead let the trail be trimmed within its retention

State: mended.

**How it showed.** 3 real nodes of 5 had restarted, and 2 of their clocks were 12 hours ahead. With a minimum retention of 1 hour, they accepted a trim of everything up to the present. That should take most of the nodes' clocks.

**Cause.** The retention counted back from the leader's stamp, which follows most of the clocks that are heard, [as an emergency access did](wrong_clocks_prolong_emergency_access.md).

**Fix.** A trim gets a 503 while the stamp is over 5 s past the time that a majority of the roster's clocks have reached, or the leader has heard too few to know that.

**Test.** `nor_does_it_let_the_trail_be_trimmed_within_its_retention` in `inforce-node`.

**Cost.** If only 3 nodes of 5 have started, one clock among them that is far behind stops trims, until it is set or a fourth node starts.

**Review.** By reading, a leader that has heard too few clocks gives the whole stamp as its lead, and so refuses. A trim has no id under which the refusal could be remembered. One can still be 5 s early, of 366 days.

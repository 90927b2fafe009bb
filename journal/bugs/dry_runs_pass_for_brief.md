# Costly dry runs passed for brief ones, and held up lock-outs

State: mended.

**How it showed.** An administrator with a scope and the right `read` sent the leader dry runs of a large move, over 60 connections. Suspensions then took 1.5 to 4.8 s on a test build. A release build from before the cause took 0.12 s at most.

**Cause.** Requests that may be costly are [first let in as brief ones](cheap_requests_wait_among_costly_ones.md), and the log holds them to that. A dry run took the same permit, but it never enters the log. So 62 could wait for the node's state at once, and each was judged in full.

**Fix.** A dry run is let in at the most that its kind of request may cost, as it was before.

**Test.** A dry run is now judged on a fork of the state, and takes no permit of a write's. The node's `two_run_at_once_and_a_callers_next_waits_behind_the_others` holds the limit that dry runs have of their own. No test times a lock-out beside them.

**Review.** By reading, a dry run keeps its permit until it has been judged, even if its client hangs up, and its test cannot fail because a machine is slow. No fault was found.

# A leader's wall clock that was 5 s off made idempotency keys last half a minute

State: mended.

**How it showed.** A retried grant applied again after its revocation, about 30 s after its first attempt.

**Cause.** Keys were aged by the stamps' wall-clock time, at up to 1 s for each entry. The stamp flickered between the node's own clock and the median, and each flip forward counted.

**Fix.** A stamp also carries the leader's monotonic clock, and keys age by that alone, within one run of one leader. Ignoring small steps back would have left every other way in which a wall clock can race.

**Test.** `a_wall_clock_that_flickers_or_races_ages_no_id`, and the tests of `clock.rs`, in `inforce-ledger`.
The node's `the_keys_clock_does_not_follow_a_leaders_wall_clock` fails if the ledger is given the wrong clock of the two.

**Cost.** Each entry of the log is about 5 bytes longer. The formats of the log, of snapshots and of the archive change.

**Review.** By reading, no wall clock reaches the keys' clock, and a new run of a leader, a pause or stamps out of order can only slow it. No test showed which clock the node passes on, and one now does.

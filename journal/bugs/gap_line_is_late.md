# A minority's fast clocks made a restore's gap start too late

State: mended.

**How it showed.** An independent tester of the operator's tools found it at `1ba67a3f`. With the leader 4 s ahead, the `GAP` line was 3.8 s late. With 2 nodes of 5 down and 2 an hour ahead, it was an hour late. An operator who went by it did not repeat a lost revocation.

**Cause.** A replay and a backup's header went by the leader's stamp.

**Fix.** Both go by the time that a majority's clocks had reached, which each entry already carries.

**Test.** The cluster's `a_leader_whose_clock_is_seconds_ahead_makes_no_change_pass_for_a_later_one`, for a backup.

**What remains.** A backup of an earlier release has the leader's time.

# After an excuse, one slow clock dated entries in the past

State: mended.

**How it showed.** An independent tester of the operator's tools found it at `1ba67a3f`. A node had booted 35 days behind, and another was excused. One write was dated 35 days back, so `audit explain` answered for those days from today's state. A year later, a trim deleted young entries.

**Cause.** A node judges its clock by its log's last entry, and the log after an excuse is only a snapshot.

**Fix.** It then goes by the snapshot's time. A restored snapshot has none, since the operator's clock proves nothing. [A trim](slow_restore_trims_young_trail.md) no longer believes such an entry.

**Test.** The log's `a_log_that_is_only_a_snapshot_still_shows_a_clock_to_be_behind`.

**What remains.** An entry that an earlier release misdated keeps its date.

# `audit explain` answers for a time that a restore has lost

State: open.

**How it shows.** An independent tester of the operator's tools found it in release 0.4. After a backup, Ana is granted a chart and Bo loses it. The cluster is then restored from that backup. For a time in the gap, `audit explain --at` exits with 0, and says "denied" of Ana and "allowed" of Bo, although the servers had said the opposite. [The manual](../../docs/audit.md#could-this-person-open-this-chart-at-that-time) promises an error if it cannot be sure.

The tester also saw "allowed" for a store that was closed and answered `no_model`, and for a time in the future, after the grant's expiry. Those two have no test.

**Cause, by reading.** `position_at` in [past.rs](../../crates/audit/src/past.rs) takes the last record before the time, and passes over a `Restore` record, [whose own time is not to be trusted](restore_misdates_the_past.md). So the backup's last state seems to have lasted until the restored cluster's first entry.

**Likely fix.** Give an error if a `Restore` record lies between the last record before the time and the first after it. That needs no time of the restore's own. It would also refuse the quiet time between the last entry and the backup, unless the restore records when its source ended. No fix has been tried.

**Test.** `known_issue_audit_explain_answers_for_a_time_that_a_restore_has_lost`.

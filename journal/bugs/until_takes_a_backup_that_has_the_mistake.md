# `restore --until` took a backup that had the mistake

State: mended.

**How it showed.** An independent tester of the operator's tools set the leader's clock 4 s ahead. A time just before the mistake's in the trail then let a later backup through.

**Cause.** Since [the fix of the gap's line](gap_line_is_late.md), a backup has a majority's time. The trail and the replay have the leader's.

**Fix.** `--until` is compared with the later of the two.

**Test.** The cluster's `until_refuses_a_backup_that_has_what_a_fast_leader_dated_later`.

# A release passed although a lock-out of the hold had been undone

State: mended.

**How it showed.** An independent tester of restores left it as a lead. Root suspends somebody during a hold, and applies a file that resumes or renames her. The held cluster is then itself restored with `--until`, and its file is applied. The release passed, and she was in.
A developer found a second way by reading: root deactivates `ana`, and the file reactivates `Ana`.

**Cause.** The second file marked the hold's own lock-out as a repeat, which a later repeat may end. And the review compared spellings, while a reactivation reaches them all.

**Fix.** If the archive ends within a hold, only those requests are marked as repeats that had been repeats. A reactivation counts against every spelling.

**Test.** The cluster's `a_second_undo_within_a_hold_keeps_its_lockouts_and_the_providers_users`, and the node's `a_deactivation_is_undone_under_any_spelling`.

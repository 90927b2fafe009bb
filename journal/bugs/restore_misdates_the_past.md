# A restore from a machine with a slow clock changed answers about the past

State: mended.

**How it showed.** An independent tester of the operator's tools found it at `aab1c9f3`. If `restore` runs on a machine whose clock is 10 minutes behind, `audit explain --at` denies access that somebody had in those minutes.

**Cause.** A time stands for the last entry that is no later. The restore's entry is dated by the operator's machine, so it passed for an earlier one than the revocation before it.

**Fix.** A restore's entry changes no fact, so it no longer stands for any time. Dating it no earlier than its predecessor would not have mended the trails that exist. The trail still shows the time that the machine gave.

**Test.** `a_restore_from_a_machine_whose_clock_is_behind_changes_no_answer_about_the_past`.

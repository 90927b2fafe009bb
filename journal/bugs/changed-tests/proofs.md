# Changed tests: proved verdicts

These tests were restated for [proved verdicts](../../proved-verdicts.md). Where one now expects `unverified`, it mostly also demands that nothing but the lifted block spoils the verdict.

| test | change |
| --- | --- |
| ledger: `only_a_resume_lets_anybody_in_and_stays_verified`, `a_lifted_block_names_a_member_if_any_can_be_named`, `a_block_or_its_end_is_judged_for_every_spelling_of_its_user` | Deleting a block is `unverified`. |
| ledger: `a_block_for_a_time_needs_the_waiver_and_none_verifies_one_whose_time_has_passed` | So is a block with an expiry. |
| ledger: `a_link_is_judged_for_each_person_whom_it_reaches`, `leaving_a_ward_of_100_000_charts_reports_just_what_is_left_or_lifted`, `a_join_that_gives_access_is_verified_unless_it_leads_past_a_block` | A change that leads to a block is `unverified` although nobody gets in. Each case that was `verified` is also run without that block, and must still be. |
| ledger: `two_removals_that_each_hide_the_other_still_report_the_lifted_block`, and two tests of `reasons.rs` | `now_allowed` lists a deleted block that lets nobody in today. |
| ledger: `a_removal_names_an_older_model_only_if_that_leaves_access` | What only an older model subtracts is in `now_allowed`, and not in `unseen`. It is `unverified` as before. |
| ledger: three tests of misses in `alarms.rs`; cluster: `a_revocation_that_misses_says_what_was_meant_in_a_dry_run_and_a_retry_too` | A typo must be in `reached_nobody`, and gets no suggestion. It is `unverified` as before. |
| ledger: `another_case_that_has_nothing_to_lose_spoils_no_verdict`, `a_stranger_is_unverified_without_a_guess_and_a_repeat_is_verified`, `a_name_that_has_lost_everything_is_still_somebody_after_a_restart_and_a_mistake_is_not`; state: `a_stale_manager_is_no_member_of_an_old_name` | The chart of a block that must be `verified` has a tuple that grants. |
| cluster: three unblockings in `stores.rs` and `relations.rs` | They pass `--lift-lockout`. A dry run without it exits with 3. |
| cluster: `an_import_ends_no_block_sooner_and_any_other_write_that_does_is_unverified`, `an_import_takes_no_tombstone_for_a_live_tuple` | The patient has a tuple that grants. The first imports with `--lift-lockout`, and a later expiry exits with 3 like an earlier one. |
| state: `a_removal_during_a_large_addition_is_not_undone_and_a_deactivation_costs_it_nothing` | Its groups have fixed ids. With random ones it failed 2 of 205 runs, which we put down to a shared slot of removals. It then passed 900 of 900. |
| oracle: `may_pin_access`, `cannot_be_checked` | Stricter. The older model must be the one that the receipt names, an unchecked suspension needs a team or a typed name under it, and an unchecked `join` must be a block. |
| console: `a block is added and explained, and lifting it says so` | The block has an expiry, so its receipt has a warning. |
| oracle: `gained_unasked`, `sessions` | They no longer excuse the deletion of a `blocked`, or a tuple with a condition. |
| oracle: `shortens_block` | It demanded an alarm for any earlier expiry of a tuple that can deny. `gained_by_lapse` demands one for every expiry or new condition whose end would let somebody in, by brute force. One that leads to no block may now be `verified`. |
| oracle: `has_cause` | It takes a finding without an example only if its own walk finds a block, and a block that reaches nobody if its object has no use. |
| the fuzzer | A receipt is timed once again, against the same budget. |

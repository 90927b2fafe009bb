# Release 0.3's programs are no longer served

Release 0.5 speaks versions 13 and 14, so no member can be started at version 12 any more. Its disks still open, and their tests are unchanged.

| test | change |
| --- | --- |
| `status_and_doctor_name_a_server_whose_region_an_older_sdk_has_opened` | Deleted with the watch for SDKs of 0.3. |
| `a_region_appears_only_when_installed_and_only_to_its_group` | It demands one name in the directory, and not two. |
| `holds_need_no_record_until_the_cluster_has_the_version_for_it`, `an_excuse_before_the_version_has_risen_is_recorded_in_a_form_that_release_0_3_reads` | Deleted, since they need `--max-version 12`. Both branches stay in the code, for the moment between opening an old disk and the rise, and have no test of their own now. |
| `a_filter_that_the_last_release_cannot_apply_waits_for_the_upgrade` | Its half for version 13 stays, as `a_filter_may_pick_emails_by_more_than_equality`. |
| `the_cadence_crosses_a_link…` | Its half for version 12 is gone. |
| `the_file_of_release_0_3_is_written_and_read` | It is only read now. The test also reads 0.4's file, whose records name version 12: raising the oldest version alone would have made an upgraded node ignore it. |
| the index's tests of proofs | Their stand-in for an agent publishes a warrant, as every agent since 0.4 does. Without a warrant, no proof may now be shared at all. |
| `one_checkpoint_is_due_when_the_state_reaches_a_disowned_relays_revocation` | Deleted with its special case. [A test on real processes](../restarted_agent_forgets_a_revoked_relay.md) holds what a user must see. |

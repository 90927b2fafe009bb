# Bugs

Before release 0.1, inforce was attacked on real processes with faults and requests that its own tests had not tried: torn writes, failed syncs, hung disks, wrong clocks, restores, and hostile administrators.
Those attacks lost acknowledged changes and got stale answers. Each bug has a page here, which says how it showed, its cause, its fix, its test and what the fix cost. Cases that share a cause share a page.

| state | pages | means |
| --- | --- | --- |
| **open** | 49 | The bug is still there, in whole or in part. [The README](../../README.md#known-issues) says how to avoid it, and names the test that shows it, or says that none does. |
| mended | 567 | It was fixed after `2b091fcb`, and a test holds the fix. Its page says what remains, if anything does. |
| mended earlier | 5 | It showed at `9aaba775`, and `2b091fcb` had fixed it. |
| no bug | 4 | The behaviour is right, for the reason given. |

Other pages say [what the fixes cost](costs.md), [which existing tests changed with them](#changed-tests), and [which bugs were found before](../runs/bugs-found.md). What cannot be fixed is among [the limits](../../docs/limits.md).

The kinds below come worst first, and so do the bugs of each kind.

## Lost changes

An acknowledged change, or its audit trail, was lost.

| what went wrong | state |
| --- | --- |
| [A power cut during an append made two nodes discard their whole logs](torn_append_discards_the_log.md) | mended |
| [After a failed sync, a restarted node appended behind a hole](failed_sync_leaves_a_hole.md) | mended |
| [Nodes that knew their disks to be bad went on from a stale log](two_bad_disks_elect_a_stale_one.md) | mended |
| [One disk or node of another history overruled a whole cluster](disk_from_before_init.md) | mended |
| [One flipped bit in the last record dropped an acknowledged entry in silence](flipped_length_passes_for_a_cut.md) | mended |
| [A failing disk could make a start set a sound log aside](failed_worker_is_taken_for_damage.md) | mended |
| [`excuse` lost a revocation without `--force`](excuse_trusts_a_longer_log.md) | mended |
| [An excused member that came back undid later changes](excused_member_returns.md) | mended |
| [One old disk and the excused member brought the old history back](old_disk_undoes_forced_excuse.md) | mended |
| [After a forced excuse that was interrupted, other nodes followed a stale log](interrupted_excuse_leaves_a_stale_founder.md) | mended |
| [After one wrong clock, an excused member that came back undid later changes](excuse_after_wrong_clock.md) | mended |
| [Of two histories that were founded from one, the one that was out of use could win](sibling_history_wins.md) | mended |
| [A rehearsal's disk on one voter replaced the real logs of parked or excused nodes](rehearsal_wins_a_skip_or_excuse.md) | mended |
| [A server went back to the old nodes after a restore](old_nodes_return_after_restore.md) | mended |
| [One wrong clock of two ended grants for good](one_wrong_clock_ends_grants.md) | mended |
| [A dead node's wrong clock sided with the next wrong one, and ended grants for good](dead_nodes_clock_votes.md) | mended |
| [A leader whose clock was under 5 s ahead ended grants that much early](small_skew_ends_grants_early.md) | mended |
| [A leader whose clock was under 5 s off still ended grants early, or late](skew_of_two_ends_grants_early.md) | mended |
| [While the leader's clock was seconds ahead, a rename ended grants and blocks early](rename_ends_blocks_early.md) | mended |
| [After a power cut, 2 wrong clocks of 5 outvoted the only right one that was up](two_wrong_clocks_outvote_the_third.md) | mended |
| [A node that had restarted with its clock ahead let 2 clocks of 5 end grants for good](own_clock_confirms_itself.md) | mended |
| [A minority's clocks could still end grants early, around a change of the roster or after late gossip](minority_of_clocks_in_a_model.md) | mended |
| [A minority's clocks that were ahead let the trail be trimmed within its retention](wrong_clocks_trim_the_trail_early.md) | mended |
| [Replacing every node lost the audit trail](replacing_nodes_drops_the_trail.md) | mended |
| [A restore that failed half way deleted the audit segments that its replay had made](failed_restore_drops_replayed_trail.md) | mended |
| [A migration that a restore had ended deleted the store that the restore had brought back](failed_migration_deletes_restored_store.md) | mended |
| [`skip` ended a seal](skip_unseals_the_cluster.md) | mended |
| [A backup that raced a trim lacked audit segments, and exited with 0](backup_races_a_trim.md) | mended |
| [A held cluster turned a provider away for good, and a leaver stayed in](held_read_loses_a_deactivation.md) | mended |
| [The code after release 0.2 could not open its disks, backups or archives](newer_code_could_not_open_0_2.md) | mended |
| [The retry of a refused keyless write undid a revocation](refused_write_is_repeated.md) | mended |
| [The retry of a refused write of two tuples undid a revocation](refused_write_of_two_is_repeated.md) | mended |
| [A rename that merged two spellings could shorten a grant or a block](rename_shortens_merged_facts.md) | mended |
| [A restore from a rehearsal's backup understated its gap](restored_rehearsal_hides_its_gap.md) | mended |
| [After a skip, a request that had been refused applied](skip_applies_a_refused_request.md) | mended |
| [A skip dropped a later model in silence](skip_drops_a_later_model.md) | mended |
| [After a skip, later large requests applied to other people](skip_garbles_later_large_requests.md) | mended |
| [After a skip, a later change ran out of fuel and vanished](skip_starves_a_later_change.md) | mended |
| [Skipping one piece lost a whole offboarding, and nothing named its people](skipped_piece_loses_its_request.md) | mended |
| [After an undo, a provider's removal succeeded and left the member in](undo_loses_a_providers_removal.md) | mended |
| [Undoing a mistake lifted the lock-outs that the held cluster had taken](undo_overrides_lockouts_of_the_hold.md) | mended |
| [A node that woke from a freeze sent on an abandoned grant, which undid a later revocation](woken_node_resends_a_grant.md) | mended |
| [One bad byte in the archive cost every later change](damage_costs_the_rest_of_the_archive.md) | mended |
| [An excuse dropped the leaving node that had the only copy of the audit trail](excuse_drops_the_trails_last_holder.md) | mended |
| [An export of the trail that a trim overtook lacked its middle, and exited with 0](export_races_a_trim.md) | mended |
| [A minority's fast clocks made a restore's gap start too late](gap_line_is_late.md) | mended |
| [A node that restarted said that it had the whole audit trail](restart_passes_for_a_whole_trail.md) | mended |
| [A release passed although a lock-out of the hold had been undone](second_undo_lifts_lockouts_of_the_hold.md) | mended |
| [After a skip, a provider's staged rename lost the tuples that only an older model admits](skip_drops_an_older_models_tuple.md) | mended |
| [After a skip, a later request brought grants into force that nobody had made](skip_loses_its_own_sweeps.md) | mended |
| [After a skip, a request applied at an attempt that had decided nothing, or was lost with one](skip_misreads_whole_entries.md) | mended |
| [After an excuse, one slow clock dated entries in the past](slow_clock_misdates_after_an_excuse.md) | mended |
| [After a restore from a machine with a slow clock, a trim deleted entries within their retention](slow_restore_trims_young_trail.md) | mended |
| [A backup that was stopped left the audit trail unsaved until the next one](stopped_backup_never_gets_its_segments.md) | mended |
| [A release let a dismissed administrator or a renamed leaver back in](release_lets_somebody_back_in.md) | mended |
| [After a skip, a provider's large request applied although its commit had refused it](skip_applies_a_providers_refused_commit.md) | mended |
| [A snapshot that could not be decoded replaced a follower's good one](snapshot_is_published_before_it_is_read.md) | mended |
| [A base that went bad under a running lone node stayed bad, and the next start found no state](bad_base_goes_unnoticed.md) | mended |
| [A lone node lost its state to a bad file of idempotency keys](bad_key_file_loses_lone_node.md) | mended |
| [A lone node lost its state to a bad record in its log](bad_old_record_loses_lone_node.md) | mended |
| [A repeated rename undid a revocation of the hold](repeated_rename_undoes_revocation.md) | mended |
| [The undo of a rename brought back a deleted tuple whose object the user was](undo_of_rename_revives_delegate.md) | mended |

## Stale answers

A check allowed what had been revoked, had expired, or was never so.

| what went wrong | state |
| --- | --- |
| [A server that old nodes fed was late to hear a new node](new_node_is_asked_late.md) | mended |
| [The feed confirms commits to a table that it no longer follows](standby_confirms_past_a_replaced_table.md) | mended |
| [A wait for a commit goes by another server's LSN](wait_goes_by_another_servers_lsn.md) | mended |
| [A feed with an older file took a source over](older_file_takes_a_source_over.md) | mended |
| [A source's refused tuple kept its old expiry](refused_tuple_keeps_its_expiry.md) | mended |
| [A detached partition kept its tuples](detached_partition_keeps_its_tuples.md) | mended |
| [A cluster replaced one that was founded just after it, and a server went back to it](two_foundings_replace_each_other.md) | mended |
| [After a restore or a forced `init` that was dated too early, servers followed old nodes that returned](misdated_history_lets_old_nodes_return.md) | mended |
| [After a forced `init` on a minority of the old addresses, servers followed old nodes that returned](init_on_few_addresses_lets_old_nodes_return.md) | mended |
| [A release that reached old nodes made servers follow them, and ignore the restored cluster](stray_release_revives_old_nodes.md) | mended |
| [A release that reached old nodes which were still held made servers go back to them](stray_release_revives_held_nodes.md) | mended |
| [A checkpoint whose removal a crash had undone took a server back to the history that it had left](returned_checkpoint_forgets_a_history.md) | mended |
| [An expired grant went on allowing for as long as the nodes could not commit](expired_grant_outlives_leader.md) | mended |
| [With a bare majority, a slow clock that had just started could let an overdue grant allow](unheard_slow_clock_allows_overdue.md) | mended |
| [A node's own checks, and breaking the glass, went by grants whose expiry was overdue](node_answers_by_overdue_expiry.md) | mended |
| [A cache could lose the time by which it judges expiries](slow_link_stops_the_overdue_clock.md) | mended |
| [An administrator could use up another's idempotency key, and so swallow her own lock-out](key_swallows_lockout.md) | mended |
| [A node that had waited for its predecessor vouched at once, while that process's leases still ran](early_start_forgets_leases.md) | mended |
| [A node that woke with many unread SCIM requests let deactivated people back in](scim_backlog_reactivates.md) | mended |
| [A request that was over an hour old applied again, and brought a revoked grant back](abandoned_attempt_grants_again.md) | mended |
| [A leader's wall clock that was 5 s off made idempotency keys last half a minute](drifting_clock_forgets_keys.md) | mended |
| [A late `import --resume` granted again what had been revoked](late_resume_grants_again.md) | mended |
| [The key of a change of rights was forgotten after 10,000 others, however soon](rights_key_forgotten_early.md) | mended |
| [A restore from a copy of a sealed backup was not held, and a revoked grant was allowed](copied_seal_skips_hold.md) | mended |
| [One clock of two that was behind kept an expired grant allowing](slow_clock_of_two_prolongs_grants.md) | mended |
| [One clock of two that drifted kept expired grants allowing, or ended grants early](drifting_clock_of_two.md) | mended |
| [A leader whose clock was ahead could make an emergency access last that much longer](wrong_clocks_prolong_emergency_access.md) | mended |
| [A minority's slow clocks prolonged tokens](slow_clocks_prolong_tokens.md) | mended |
| [After one wrong clock, servers took a restored cluster for an earlier one, and went back to the old nodes](restore_after_wrong_clock.md) | mended |
| [Servers took a new cluster for an earlier one, if `init` ran on a clock that was behind](init_after_wrong_clock.md) | mended |
| [An agent that was pointed at another cluster went on answering from the old one](moved_agent_serves_old_cluster.md) | mended |
| [An agent whose seed's host name was moved to another cluster went on answering from the old one](repointed_host_keeps_old_cluster.md) | mended |
| [An agent that started while its seeds' names did not resolve stayed with the old cluster](unresolved_seeds_keep_old_cluster.md) | mended |
| [One node of another cluster took a running agent away for good](reused_address_takes_agent.md) | mended |
| [A batch of checks at an agent allowed both sides of an atomic hand-over](batch_sees_half_a_write.md) | mended |
| [After a forced excuse, positions of the lost log counted in the new one](lost_token_is_honoured.md) | mended |
| [The word of an excused node had writes acknowledged before they were in force](excused_node_puts_writes_in_force.md) | mended |
| [Servers answered by a very large request that then crashed every node, and was skipped](skipped_entry_was_served.md) | mended |
| [`skip` dropped an entry that servers could have used, without `--accept-loss`](skip_calls_a_used_entry_unused.md) | mended |
| [A provider's deactivation returned while a held session was open](deactivation_outruns_its_holds.md) | mended |
| [A server that had enrolled again never heard of a restore](enrolled_server_misses_restore.md) | mended |
| [A receipt does not mention an open session whose hold had lapsed](lapsed_hold_gets_a_clean_receipt.md) | mended |
| [A retry through OpenFGA's API returned while the session that it had revoked was open](openfga_retry_outruns_the_hold.md) | mended |
| [A relay that had been paused could pass on a late clock](paused_relay_passes_a_late_clock.md) | mended |
| [After a plain excuse, the token of a lost revocation passed](plain_excuse_honours_lost_token.md) | mended |
| [A retired node answered root from the replaced history](retired_node_answers_reads.md) | mended |
| [A signal parted a command from its hold](signal_frees_held_command.md) | mended |
| [A staged request stored a grant that had expired before its commit](staged_grant_outlives_its_commit.md) | mended |
| [A server that was away during a restore answered from the old nodes](stalled_server_misses_restore.md) | mended |
| [Unbinding or deleting a bound store does not wait for a scoped server's sessions](unbinding_outruns_scoped_holds.md) | mended |
| [A hold outlived a revocation that a restarted node had joined with the next grant](hold_outlives_a_revocation.md) | mended |
| [A killed `inforce hold` left its command running](killed_hold_leaves_command.md) | mended |
| [A server missed a revert that moved its clock forward](revert_that_moves_the_clock_is_missed.md) | mended |
| [A session worked on after a verified receipt](session_works_on_after_its_receipt.md) | mended |
| [A request's checks could miss a later write for up to 100 ms](shared_proof_outlasts_the_lease.md) | mended |
| [The feed went back to a replaced primary, and undid a confirmed revocation](feed_returns_to_replaced_primary.md) | mended |
| [A failover to a standby that lagged undid a confirmed revocation in silence](lagging_standby_grants_again.md) | mended |
| [A deletion was missed if somebody published its table before it committed](published_by_hand_misses_a_deletion.md) | mended |
| [A feed that had been replaced confirmed a deletion that was not in force](replaced_feed_confirms_a_deletion.md) | mended |
| [A restarted agent skipped the roll call, and allowed what a restore had revoked](restarted_agent_misses_restore.md) | mended |
| [A lambda in loader criteria gave everybody the first user's list](sqlalchemy_lambda_keeps_first_plan.md) | mended |
| [A wait confirmed a commit that a crash had lost before it was flushed](wait_confirms_an_unflushed_commit.md) | mended |
| [Deleting one of two rows undid an offboarding](deleted_row_undoes_an_offboarding.md) | mended |
| [A handle overrules an honest neighbour, and goes back](honest_neighbour_is_overruled.md) | **open** |
| [A disk that is put back can undo a revocation](put_back_disk_grants_again.md) | **open** |
| [A release does not wait for the feed to repeat its lost revocations](release_outruns_the_feed.md) | **open** |
| [The repeat of a deletion was confirmed while the feed was down](repeated_commit_confirms_nothing.md) | mended |
| [A replaced primary undid what its lagging successor had revoked](replaced_primary_wins_a_diverged_feed.md) | mended |
| [A repeated request put a source's tuple back behind its running feed](replay_overrules_a_running_feed.md) | mended |
| [A dump that is restored beside the feed undoes revocations](restored_dump_grants_again.md) | **open** |

## Security

Somebody gained or kept a right, or evaded the audit trail.

| what went wrong | state |
| --- | --- |
| [Whoever could write to the directory of backups decided what a restore granted](forged_backup_restores.md) | mended |
| [An administrator whose `sub` was neither her `userName` nor her `externalId` escaped her deactivation](unrelated_sub_escapes_deactivation.md) | mended |
| [Deactivating whoever had issued the provider's token ended all later deactivations](provider_stops_with_its_issuer.md) | mended |
| [A person with the right `provision` could escape her deactivation](provisioner_escapes_her_deactivation.md) | mended |
| [A person who was presumed to be the provider kept `provision` after her deactivation](presumed_provider_outlasts_deactivation.md) | mended |
| [An administrator with `change` could prepare the provider's lock-out before its first write](provider_is_trapped_in_a_group.md) | mended |
| [An administrator could make the directory forget her, so that her deactivation got a 404](admin_dodges_deactivation.md) | mended |
| [An administrator who was appointed under her `sub` kept her rights after her deactivation](deactivated_admin_keeps_rights.md) | mended earlier |
| [An administrator who was appointed under her `sub` could end her own suspension, and hide from her deactivation](locked_out_admin_acts_under_her_sub.md) | mended |
| [A dismissed administrator and a revoked server were served while a restored cluster was held](dismissed_admin_acts_while_held.md) | mended |
| [Deactivating whoever had issued the provider's token ended all later deactivations, and nothing said so](provider_is_stopped_in_silence.md) | mended |
| [A provider that went on sending its old token deactivated nobody, and nothing said so](provider_sends_old_token_in_silence.md) | mended |
| [Following the advice for a stopped provider took away its right to deactivate](advice_drops_provision.md) | mended |
| [The runbook's way to undo a mistake left a dismissed administrator appointed](undoing_a_mistake_undoes_a_dismissal.md) | mended |
| [`inforce check mallory read -h` exited with 0, which means allowed](check_of_dash_h_is_allowed.md) | mended |
| [An edit on a stale page appointed a dismissed administrator again](stale_page_reappoints.md) | mended |
| [A dismissed operator's enrolment token worked once somebody had issued another for that name](ended_enrolment_token_works.md) | mended |
| [With a stolen issuer, one spent token's serial number enrolled any name](spent_token_enrols_any_name.md) | mended |
| [A node whose clock was ahead gave servers certificates that outlasted their lifetime](postdated_certificate_outlasts_its_lifetime.md) | mended |
| [Revoking a leaked token left those working that had been issued with it](revoked_token_lives_on.md) | mended |
| [Replaced tokens kept new ones from being issued, and an expired token could not be revoked](replaced_tokens_block_issuing.md) | mended |
| [A token that came through a pipe could dismiss nobody and revoke no token](piped_token_cannot_dismiss.md) | mended |
| [An appointment that only took rights away could be refused](taking_rights_away_is_refused.md) | mended |
| [`audit verify` called a trail intact from which a segment had been removed](verify_misses_removed_segment.md) | mended |
| [One entry with many control characters stopped every watch and audit export](scoped_admin_blinds_watch.md) | mended |
| [One SCIM request about very long names stopped every watch](scim_rename_blinds_watch.md) | mended |
| [`audit --actor` missed what an operator had done with a token that she had issued for another](audit_misses_issued_token.md) | mended |
| [An administrator with a scope of links could make other people's checks fail](scope_makes_checks_too_complex.md) | mended |
| [An administrator with a scope over a plain group's memberships could make a person's checks fail](scope_puts_person_in_too_many_groups.md) | mended |
| [An operator could move the leadership after her dismissal](dismissed_operator_drains.md) | mended |
| [A refused rename told the identity provider one of the person's tuples](provider_reads_tuples.md) | mended |
| [An administrator who was spelt in another case outlasted her user](admin_in_other_case_outlasts_user.md) | mended |
| [A deleted administrator's token worked again once a newcomer had her name](deleted_admin_comes_back.md) | mended |
| [An enrolment token that had ended works again when its issuer is resumed](ended_enrolment_token_returns.md) | mended |
| [One revocation by a store's owner stopped every node, and her other receipts were false](owners_receipt_stops_every_node.md) | mended |
| [After a restore, revoking a server let its newer key in](revoking_a_server_lets_it_in.md) | mended |
| [A worker that ran as root answered from the region of whoever came first to `/dev/shm`](root-worker-believes-first-comer.md) | mended |
| [A scoped administrator reached other stores through the right to break the glass](scope_spreads_the_glass.md) | mended |
| [An administrator can stay locked out although her user is active](active_users_admin_stays_locked_out.md) | **open** |
| [An enrolment token ends when its issuer's expired token is replaced](enrolment_token_ends_with_an_expired_credential.md) | mended |
| [An AuthZEN batch took 64 MB of an agent for a request of 80 KB](authzen_batch_multiplies_its_context.md) | mended |
| [A logout token or a refresh token signed an administrator in](token_of_another_kind_signs_in.md) | mended |
| [A token that was bound to a key, or signed with a key for encryption, signed an administrator in](bound_token_and_encryption_key_sign_in.md) | mended |
| [The audit trail did not show an excuse](excuse_is_not_in_the_trail.md) | mended |
| [A route with Flask's placeholder guarded nothing](flask_route_guards_nothing.md) | mended |
| [A WebDAV copy through the guard overwrote another ward's file](guard_passes_copy_to_other_ward.md) | mended |
| [A release that was practised on a rehearsal cleared the doubts of a real restore](practised_release_clears_real_doubts.md) | mended |
| [A leaver's token worked again once her administrator's name was appointed as somebody else](reappointment_revives_a_leavers_token.md) | mended |
| [An agent that restarted accepted a certificate that it had heard to be revoked](restarted_agent_forgets_a_revoked_relay.md) | mended |
| [A restore ignored all that the archive had in a later history](restore_ignores_later_history.md) | mended |
| [A revocation succeeded while a frozen server had not heard, if another of its name had](shared_name_hides_unheard_server.md) | **open** |
| [An unread body ran as a second request, under another name](unread_body_passes_the_guard.md) | mended |
| [A search by resource misses broken glass that changed nothing](audit_search_misses_broken_glass.md) | **open** |
| [The header `SCRIPT_NAME` took a request to another ward](guard_passes_script_name.md) | mended |
| [A config file's token overrides `INFORCE_TOKEN` in silence](own_token_yields_to_roots.md) | **open** |
| [`--publish` succeeds for a directory that is no member's](publish_misses_the_member.md) | **open** |
| [An administrator who passes to another user in two steps keeps the first one's tokens](reappointment_in_two_steps_keeps_token.md) | **open** |
| [A repeated deletion keeps a user who has two spellings](repeated_deletion_keeps_the_user.md) | **open** |
| [A restarted relay accepts a revoked certificate until it reaches a node](restarted_relay_forgets_revocations.md) | **open** |
| [A request in a body passed the guard's screen](unread_body_passes_the_screen.md) | mended |

## Wrong answers

A check, a receipt, a command, an import or a feed of changes said or did something untrue.

| what went wrong | state |
| --- | --- |
| [`export \| import` let suspended people in, and made expiring grants permanent](export_and_import_give_access.md) | mended |
| [An import granted the half row at which an export broke off](broken_export_imports_new_grant.md) | mended |
| [Half an import of a store lifted a block](half_an_import_lifts_block.md) | mended |
| [An interrupted migration left a store that allowed a blocked nurse](interrupted_migration_lifts_block.md) | mended |
| [One clock that was 4 s behind dated changes as in force before they were sent](slow_clock_dates_in_force_early.md) | mended |
| [For a moment, a clock that drifted 5 s from the only other passed for one that had jumped](drift_passes_for_a_jump.md) | mended |
| [A migration wrote a tuple that had been deleted before it began](migration_revives_deleted_tuple.md) | mended |
| [Somebody in over 10,000 groups had one group's access before another's block](binding_copies_access_before_block.md) | mended |
| [A lock-out of a user whose type had a slash was verified, and took nothing away](lockout_misses_slashed_type.md) | mended |
| [The deactivation of a user whose name had a slash missed that name](deactivation_misses_slashed_name.md) | mended |
| [`suspend ana` was verified while a grant to `user:ana` still worked](suspend_verified_beside_typed_grant.md) | mended |
| [A `leave` under typed names was verified, and left the member in the group](leave_misses_typed_names.md) | mended |
| [A misspelt removal or block can be verified](misspelt_removal_is_verified.md) | mended |
| [A block on a group was verified while its members were still being copied to the store](block_verified_during_copy.md) | mended |
| [The console showed in green a lock-out that was not verified](console_says_offboarded.md) | mended |
| [`import` exited with 0 after a lock-out or a removal that fell short](import_hides_failed_lockout.md) | mended |
| [A `revoke_all` of a name in over 125,000 groups also suspended it](offboarding_from_many_groups_suspends.md) | mended |
| [Every client dropped the path of a node's URL, and so could write to another cluster](url_path_is_dropped.md) | mended |
| [The Java SDK dropped a null from a context without a word](java_drops_null_context.md) | mended |
| [The advised repeat said "nothing was changed" of a grant that was in force](repeat_says_nothing_changed.md) | mended |
| [The repeat of `grant --expires 12h` said "nothing was changed" of a grant that was in force](repeated_expiry_says_unchanged.md) | mended |
| [An import that stopped said that nothing was applied](stopped_import_says_not_applied.md) | mended |
| [Java's client said `not_applied` of a write that the JDK had sent twice](java_resends_unseen.md) | mended |
| [`no_room` had a status that settles an unknown attempt, and did not settle it](no_room_settles_nothing.md) | mended |
| [A node that could not start a thread called a model invalid](unchecked_model_is_called_invalid.md) | mended |
| [A result that could not be printed changed the exit code](failed_output_changes_exit_code.md) | mended |
| [`excuse` exited with 0 although the nodes went on waiting](excuse_succeeds_without_majority.md) | mended |
| [The repeat of a restore that had failed blamed a node of the old cluster](failed_restore_blames_old_node.md) | mended |
| [A watch that was resumed after a restore left out changes without a word](watch_goes_on_after_restore.md) | mended |
| [ReadChanges went on from a token of a lost history](read_changes_goes_on_after_restore.md) | mended |
| [An import or a migration went on after a restore, and said that all of it was in force](import_goes_on_after_restore.md) | mended |
| [`restore --left-out` passed over a very large SCIM request without a word](left_out_omits_huge_request.md) | mended |
| [A tuple that was past its time could still make a check an error](overdue_tuple_fails_a_check.md) | mended |
| [A watch on a node whose disk hung got heartbeats for ever, and no entries](watch_waits_on_hung_disk.md) | mended |
| [ReadChanges left out a new condition on a tuple that existed](read_changes_misses_condition.md) | mended |
| [ReadChanges could never get past a position that changed too many tuples](read_changes_stops_at_mass_expiry.md) | mended |
| [Damage to a segment's Bloom filter hid entries from searches](damaged_segment_hides_entries.md) | mended |
| [What an offboarding left beside an imported tombstone depended on its size](offboarding_beside_first_tombstone.md) | mended |
| [An import marked a kind of tuple as able to deny, though none of its models subtracted it](import_marks_a_retired_block.md) | mended |
| [A node that restarted logged `the glass was broken` again for each access that it replayed](restart_reports_broken_glass_again.md) | mended earlier |
| [An export came in a content type that the API's description did not list](export_type_is_undocumented.md) | mended |
| [After a restore, a skip or a forced excuse, a retry gets another token](retry_gets_the_new_historys_token.md) | no bug |
| [A costly SCIM request was refused although its deactivation had applied](refused_after_its_deactivation.md) | mended |
| [An enrolment that failed could give the wrong reason](enrolment_hides_its_reason.md) | mended |
| [A learner with a disk from before a restore blamed the voters' disks](learner_blames_the_voters.md) | mended |
| [A condition with a macro over a number was accepted, where OpenFGA refuses it](macro_through_a_scalar.md) | mended |
| [AuthZEN refused an optional part that was null](authzen_refuses_null.md) | mended |
| [Cerbos's form lost the block on a chart with a large id](cerbos-form-lists-blocked-row.md) | mended |
| [A deactivation missed the lower case of a name with an ß](deactivation_misses_lower_case.md) | mended |
| [Django listed a chart by a row that its queryset leaves out](django-lists-by-a-former-row.md) | mended |
| [A store cannot be copied if one person's blocks have different conditions](export_cannot_be_imported.md) | mended |
| [Half an import lifts a block on access that comes from a link](half-an-import-lifts-a-block-on-rows.md) | mended |
| [A command whose only argument was a name such as -h exited with 0](help_passes_for_success.md) | mended |
| [An import deleted a standing block, and any write shortened one in silence](import_shortens_a_block.md) | mended |
| [An import took a tombstone for a live tuple](import_takes_a_tombstone_for_a_tuple.md) | mended |
| [With Gson 2.10, Java took an anonymous list of links for no link](java-drops-anonymous-links.md) | mended |
| [Java stored a tuple's context under other keys](java_renames_context_keys.md) | mended |
| [A contextual tuple admitted a leaver under another spelling](leaver_keeps_contextual_access.md) | mended |
| [A wildcard admitted a leaver who was checked in capitals](leaver_keeps_wildcard_in_capitals.md) | mended |
| [A handle that was given a chart's new ward kept the old one too](link-given-twice-is-united.md) | mended |
| [A request of over 1,024 changes was not searched for other cases](long_list_hides_other_case.md) | mended |
| [A migration failed on a tuple whose parameter a newer model had renamed](migration_fails_on_an_old_parameter.md) | mended |
| [A migration stopped a live store of the same name](migration_takes_a_live_name.md) | mended |
| [A new model lifted a block on an application's rows, and was verified](model_lifts_block_on_rows.md) | mended |
| [Node wrote a tuple without the value that was `undefined`, so each check could bring its own](node-drops-undefined-context.md) | mended |
| [A plan dropped the block of a hidden group, unless its relation was supplied](plan-drops-hidden-block.md) | mended |
| [A precondition was judged by a grant whose time had passed](precondition_passes_on_overdue_grant.md) | mended |
| [A provider's removal from a blocked group gave access](provider_removal_lifts_block.md) | mended |
| [A change of case lifted a patient's block](recased_name_sheds_its_block.md) | mended |
| [A removal was verified while a second spelling kept the access](removal_spares_second_spelling.md) | mended |
| [A restore from a machine with a slow clock changed answers about the past](restore_misdates_the_past.md) | mended |
| [After a restore, a provider's group could put people under a name that had gone elsewhere](restored_group_keeps_lost_name.md) | mended |
| [A SCIM removal with an empty list got a 204, and removed nobody](scim-removal-with-empty-list.md) | mended |
| [A SCIM search with `Filter` found everybody](scim-search-ignores-its-filter.md) | mended |
| [A skip changes an earlier entry's `in_force_by`](skip_changes_in_force_by.md) | mended |
| [Sound sign-in tokens in rare forms were refused as forged](sound_tokens_are_refused.md) | mended |
| [`unknown_subject` let a name pass whose last fact had gone](spare_name_counts_as_known.md) | mended |
| [A search that joined a chart's teams escaped one team's block](sqlalchemy-join-escapes-block.md) | mended |
| [SQLAlchemy listed a blocked chart if its column's type converted values](sqlalchemy-lists-blocked-rows.md) | mended |
| [A page with `joinedload` raised an error if it had a plan's condition](sqlalchemy-page-with-joinedload-fails.md) | mended |
| [On SQLite, a list showed a chart whose team barred the reader](sqlite-filter-misses-integers.md) | mended |
| [One working server hid those that knew of two histories](status_hides_two_histories.md) | mended |
| [Suspending a firm spared a member's other spelling](suspended_firm_spares_other_case.md) | mended |
| [Suspending a provider's user missed the lower case](suspension_misses_lower_case.md) | mended |
| [The trail and a watch miss a lock-out's other spellings](trail_misses_other_spellings.md) | mended |
| [Undoing a mistake merged the later requests](undo_merges_requests.md) | mended |
| [After the upgrade from 0.2, the retry of a binding got a 409](upgrade_refuses_a_retried_binding.md) | mended |
| [A copy of a store kept only the weaker of a person's two blocks](copy_weakens_a_persons_block.md) | mended |
| [Deleting a permission that the model only subtracts is verified](deleted_permission_is_verified.md) | mended |
| [After the upgrade, `audit explain` allowed a spelling that servers denied](explain_allows_after_upgrade.md) | mended |
| [A removal or a block of a name that was nobody's was verified](name_of_nobody_is_verified.md) | mended |
| [A block was verified while a pinned model still allowed](pinned_model_keeps_verified_access.md) | mended |
| [A filter can select a row whose block names another spelling](plan_misses_a_spelling.md) | mended |
| [Plans, lists and copies missed the provider's own spelling of a blocked user](providers_spelling_is_unknown.md) | mended |
| [A block on a group can deny somebody whom the provider took out of it earlier](removal_leaves_needless_tombstone.md) | mended |
| [A provider's rename lifted blocks that an application's rows supply](rename_lifts_block_on_rows.md) | mended |
| [A rename lifts a block that had followed `user:ana` out of a group](rename_sheds_typed_tombstone.md) | mended |
| [A removal was verified while an application's rows still gave the access](rows_keep_verified_access.md) | mended |
| [A SCIM search whose `=` was encoded found everybody](scim_search_with_encoded_equals.md) | mended |
| [A skip moved an offboarding ahead of a grant that it had removed](skip_moves_an_offboarding.md) | mended |
| [SQLAlchemy listed every chart if a `many` value came from a joined table](sqlalchemy_unties_the_row.md) | mended |
| [A former or mistaken name can still pass for somebody's](former_name_vouches_for_itself.md) | mended |
| [A change can be verified while a pinned model allows by another way](pinned_model_is_asked_too_little.md) | mended |
| [Some sound offboardings and blocks are unverified](sound_changes_are_unverified.md) | mended |
| [Nothing looked for damage in the archive before a restore needed it](archive_damage_goes_unseen.md) | mended |
| [After `amend`, the console could not show the audit trail](console_fails_on_an_amendment.md) | mended |
| [No backup bridged damage in the archive's file that was being written](damage_in_the_open_archive_file.md) | mended |
| [A session that outlasts its grant's expiry is in no receipt](expired_hold_gets_a_clean_receipt.md) | mended |
| [A node's key could retire the cluster after its certificate had expired](expired_key_retires_the_cluster.md) | mended |
| [A silent cache could delay a write by a little more than its fixed lease](held_request_lengthens_a_fixed_lease.md) | mended |
| [Late grants sent a cache to a node that it knew to be slow](late_grant_sends_cache_to_slow_node.md) | mended |
| [A migration left out a block that OpenFGA obeys](migration_leaves_out_a_block.md) | mended |
| [A change of the roster went ahead although a server could not reach the new node](moving_cache_is_not_counted.md) | mended |
| [Node's SDK dropped options that a call does not have](node_drops_unknown_options.md) | mended |
| [Rows that have a renamed group's old name may not block its new members](old_group_name_spares_newcomers.md) | mended |
| [One overdue grant held up every check of a handle with no agent](overdue_expiry_holds_up_other_checks.md) | mended |
| [A large request that was overtaken 10 times holds up other writes](overtaken_request_holds_the_log.md) | **open** |
| [Two receipts took longer than their budget](receipts_outrun_their_budget.md) | mended |
| [A region's directory came back with the wrong mode](region_directory_loses_its_mode.md) | mended |
| [A release read a segment of the trail once for each request of the hold](release_rereads_a_segment.md) | mended |
| [A change of binding ends every session on a scoped server](reload_ends_every_hold.md) | **open** |
| [Renaming a patient lifted the blocks that she had put on others](rename_lifts_a_patients_blocks.md) | mended |
| [Agents could not renew their certificates once their seeds had been replaced](renewal_dials_replaced_nodes.md) | mended |
| [A revoked certificate worked at a member that had not heard, and the command reported success](revocation_is_unheard.md) | mended |
| [A model's rollback waited for large requests of plain grants](rollback_waits_for_unrelated_stages.md) | **open** |
| [After a skip, a renamed user was no person](skip_forgets_a_person.md) | mended |
| [A skip moved a request to its retry](skip_moves_a_request_to_its_retry.md) | mended |
| [A stale fact makes a renamed user's old name somebody's again](stale_fact_revives_an_old_name.md) | mended |
| [After an undo, the provider could not lock out a user whom it had renamed and renamed back](undo_forgets_a_user_renamed_back.md) | mended |
| [After an undo, the provider cannot read a new user whom no fact mentions](undo_hides_an_unmentioned_user.md) | mended |
| [After an undo, a change of title locks a user out, and adding a member does nothing](undo_leaves_the_directory_behind.md) | mended |
| [An undo could not be released until those who had been let back in were locked out again](undo_offboards_again.md) | mended |
| [`apply` refused a left-out file in which the provider took somebody out of a blocked group](undo_refuses_a_providers_removal.md) | mended |
| [An undo put the provider's newer users out of its reach, and let a renamed leaver in](undo_renames_a_leaver_back_in.md) | mended |
| [The release carries a lock-out across a rename only from the name in the restored state](undo_renames_past_a_suspension.md) | mended |
| [Any writer can fill the nodes' disks](writer_fills_the_disks.md) | mended |
| [Cerbos's form lost a block on an integer if its table gave no type](cerbos_table_without_type_loses_block.md) | mended |
| [A clean stop of an agent that lately had holds makes removals unverified for 2 s](clean_stop_spoils_verdicts.md) | mended |
| [Go altered a context, Node dropped an option, and the console hid a character](clients_alter_or_drop_input.md) | mended |
| [The console's CSV named no store for an effect, and hid that some were left out](console_csv_drops_the_store.md) | mended |
| [The console found nobody to suspend among a provider's users](console_finds_nobody_to_suspend.md) | mended |
| [A stuck session on a server that stays cut off is in no receipt](cut_off_session_gets_a_clean_receipt.md) | mended |
| [Django listed a blocked row if a field with several values was not declared `many`](django_join_lists_blocked_row.md) | mended |
| [After a minority's clocks were fast, `audit explain` denied access that somebody had](explanation_goes_by_a_fast_clock.md) | mended |
| [`audit verify` failed at a node that had been away](fetching_passes_for_tampering.md) | mended |
| [An import took actions from a role](import_drops_a_roles_actions.md) | mended |
| [A `join` that locked somebody out, or lifted her block, was `verified` wrongly](join_is_not_judged_as_a_lock_out.md) | mended |
| [A block on a new spelling of a deactivated user was refused](leavers_tuple_is_refused.md) | mended |
| [A token under a new signing key got a 401 for up to 5 s](new_signing_key_is_called_false.md) | mended |
| [One seed of the oracle failed a search of the trail after a skip](oracle_fails_a_search_after_a_skip.md) | no bug |
| [ReadChanges went on past an unbinding without listing what the store had lost](read_changes_misses_an_unbinding.md) | mended |
| [A receipt missed what a block did to a person's other spellings](receipt_misses_a_spelling_that_gets_in.md) | mended |
| [The archiver went on from a newest backup that no restore could use](scrubber_trusts_the_newest_backup.md) | mended |
| [`status` and `doctor` showed neither a seal nor an abandoned change of the roster](status_hides_a_seal.md) | mended |
| [Importing one store's export gave people unrelated grants](store_import_gives_plain_grants.md) | mended |
| [After an undo, the directory had a user under another name than her access](undo_gives_a_name_that_was_not_repeated.md) | mended |
| [Behind the example for nginx, an unknown relation got a 503](unknown_relation_looks_like_a_refusal.md) | mended |
| [A write miscounts the caches while a relay fails](write_miscounts_caches.md) | mended |
| [Writes that lifted a block, or failed to make one, were verified](written_tuple_lifts_a_block.md) | mended |
| [After damage to a rename's record, later revocations missed the user, and were not listed](damage_misdirects_later_revocations.md) | mended |
| [After a fork, a Python application's revoked session stayed open under a clean receipt](forked_python_loses_a_hold.md) | mended |
| [Receipts and lists pass over a guest whose name has a `#`](guest_is_passed_over.md) | mended |
| [A list showed every chart if the subquery of a `many` column was tied to no row](many_values_are_tied_to_no_row.md) | mended |
| [An undo kept the mistake for somebody whom the provider had since renamed](undo_keeps_the_mistake_after_a_rename.md) | mended |
| [`restore --until` took a backup that had the mistake](until_takes_a_backup_that_has_the_mistake.md) | mended |
| [ListUsers' `user:*` covers a spelling that checks deny](wildcard_list_covers_a_blocked_spelling.md) | mended |
| [Removals from a user who was deactivated by hand were `unverified`](deactivation_by_hand_spoils_removals.md) | mended |
| [A suspension was verified while a delegate still read through her](delegate_outlasts_a_suspension.md) | mended |
| [A filter tested other rows than the query listed](filter_tests_another_row.md) | mended |
| [A lock-out was verified while an earlier revocation's session was still closing](lock_out_overlooks_a_closing_session.md) | mended |
| [A row with a NULL link was in neither a filter nor its negation](negated_filter_misses_null_rows.md) | mended |
| [Some requests and files of other people's software were misread, or refused](other_peoples_forms_are_misread.md) | mended |
| [A lock-out by a plain name with a slash was verified beside a stuck session](plain_name_misses_stuck_session.md) | mended |
| [A repeated change to a role was verified beside the session that it had left open](repeated_role_misses_stuck_session.md) | mended |
| [A removal counted the stuck sessions of the wrong people](session_is_sought_under_one_name.md) | mended |
| [`--expires 12h` went by the client's clock](span_goes_by_the_clients_clock.md) | mended |
| [A write was verified wherever a search had not looked](verdict_rests_on_a_search.md) | mended |
| [A restore forgot a silent server's session, and missed a healthy server](restore_misjudges_missing_servers.md) | mended |
| [After two lost renames, a repeated revocation hit another holder of the name](revocation_hits_another_holder_of_the_name.md) | mended |
| [After 1 s of silence from its agent, a process's stuck sessions were forgotten](silence_forgets_open_sessions.md) | mended |
| [An undo let a leaver back in whose removal had been refused, or spelt otherwise](undo_revives_whom_a_refusal_left_in.md) | mended |
| [As loader criteria, a filter missed one side of a self-join](loader_criteria_miss_an_alias.md) | mended |
| [A receipt took rows on trust, and asked only the newest model who got in](receipt_trusts_rows_and_the_newest_model.md) | mended |
| [`suspend` refused the name that `revoke-all` had advised suspending](advised_suspension_is_refused.md) | mended |
| [`apply` took a request that was added to a left-out file for no edit](apply_misses_an_inserted_request.md) | mended |
| [A wait succeeded although a bad row had left a nurse unbarred](bad_block_row_passes_a_wait.md) | mended |
| [Forty refused rows took a sound block with them](bad_rows_take_a_block_with_them.md) | mended |
| [A session was forgotten when its stream closed, although its process lived](closed_stream_hides_a_session.md) | mended |
| [A reverted or copied server took holds without being on record](copied_server_hides_a_session.md) | mended |
| [With a `*` in `synchronous_standby_names`, the feed stood in for a replica](feed_passes_for_a_standby.md) | mended |
| [Breaking the glass wrote a tuple of a source](glass_writes_a_sources_tuple.md) | mended |
| [A large transaction ended blocks before it ended the shifts that they blocked](large_transaction_lifts_a_bar_first.md) | mended |
| [Somebody who may see nothing could list or update every row](loader_criteria_fail_open_for_nobody.md) | mended |
| [Updates, deletions and some joins escaped a filter in loader criteria](loader_criteria_spare_updates.md) | mended |
| [Sessions that had ended counted as unconfirmed after their agent had frozen](lost_confirmation_cries_wolf.md) | mended |
| [A block in a new partition blocked nobody, and its wait succeeded](new_partition_blocks_nobody.md) | mended |
| [The next holder of a deleted name got the access of the old rows](next_holder_inherits_the_rows.md) | mended |
| [Node's example checked a second guard against the first one's store](node_middleware_asks_the_first_store.md) | mended |
| [A suspended firm's offboarding was verified, and the feed let its members back in](offboarded_firm_returns_with_the_feed.md) | mended |
| [After an offboarding, a new row gave nothing although its wait succeeded](offboarding_swallows_a_new_row.md) | mended |
| [The feed's publication made the application's own deletions fail](publication_breaks_deletions.md) | mended |
| [A deactivation passed for the repeat of a suspension](release_misses_covered_suspension.md) | mended |
| [A release passed although a join to a suspended group was left out](release_misses_join_to_suspended_group.md) | mended |
| [One later grant hid an offboarding from the release](release_misses_offboarding_before_grant.md) | mended |
| [A repeated offboarding was verified, and the feed let her back in](repeated_offboarding_forgets_its_source.md) | mended |
| [A restarted agent forgot open sessions, and their removals were verified](restarted_agent_forgets_sessions.md) | mended |
| [A filter that had been used before was not turned to an alias](reused_filter_tests_another_alias.md) | mended |
| [A scoped feed applied a transaction in halves, and a barred nurse read charts in between](scoped_feed_halves_a_transaction.md) | mended |
| [A wait succeeded while a session that its commit had taken away was still open](wait_hides_open_session.md) | mended |
| [`audit explain` answers for a time that a restore has lost](audit_explains_the_gap.md) | **open** |
| [After a commit, a filtered relationship had every row](commit_drops_a_loaders_filter.md) | mended |
| [Dropping a source forgets what its rows must not give](drop_forgets_what_the_rows_may_give.md) | **open** |
| [Deleting the row that ends last undoes an offboarding](earlier_expiry_undoes_an_offboarding.md) | **open** |
| [Waits go wrong while a feed and its nodes are of different releases](feed_and_nodes_of_mixed_releases.md) | **open** |
| [A failover that loses no mapped commit can still need an operator](harmless_failover_needs_an_operator.md) | **open** |
| [A resumed import repeats a refusal whose cause is mended](import_resume_repeats_a_mended_refusal.md) | **open** |
| [An invalid creation of an inactive user locks nobody out](invalid_creation_drops_deactivation.md) | **open** |
| [A relationship's load went through the filtered table with no filter](loader_criteria_spare_a_secondary.md) | mended |
| [Loader criteria spared a subclass's own table](loader_criteria_spare_a_subclass.md) | mended |
| [A hold whose reply dies with its agent counts as an open session](lost_reply_leaves_a_phantom_session.md) | **open** |
| [An agent of 0.4 reports an SDK of 0.5 as one of 0.3](new_sdk_passes_for_one_of_0_3.md) | **open** |
| [An application that reloads by `exec` keeps its sessions unconfirmed](reexecuted_application_stays_unconfirmed.md) | **open** |
| [A release advises deleting a new store that has a deleted one's name](release_advises_deleting_a_new_store.md) | **open** |
| [A release cut the change that it told root to apply](release_cuts_its_mend.md) | mended |
| [A release gave administrators back what the latest state had taken from them](release_misses_administrators.md) | mended |
| [An offboarding of `user:*` hid the deletion of a wildcard from the release](release_misses_deleted_wildcard.md) | mended |
| [A release missed that a new user had spread a lock-out to another spelling](release_misses_other_spelling.md) | mended |
| [A release passed although the revocation of a replaced token was left out](release_misses_replaced_token.md) | mended |
| [The repeat of an earlier suspension passed for that of a later one](release_misses_second_suspension.md) | mended |
| [A release missed the lock-outs of a later history that was shorter](release_misses_shorter_later_history.md) | mended |
| [A removal during a binding's copy sheds the group's blocks](removal_during_copy_sheds_block.md) | **open** |
| [A rename lifts a block that is reached through a source's tuple](rename_lifts_block_behind_sourced_link.md) | **open** |
| [A rename sheds a block that the feed has yet to bring](rename_outruns_a_committed_block.md) | **open** |
| [A reset of PostgreSQL's statistics passed for a crash](reset_statistics_fail_every_wait.md) | mended |
| [A copy went on after its destination was revoked](revoked_destination_keeps_copying.md) | mended |
| [The undo of a first binding sheds the blocks of later leavers](undo_of_binding_sheds_blocks.md) | **open** |
| [After a commit, a relationship goes back to the first filter that its session had](commit_brings_back_an_older_plan.md) | **open** |
| [During a hold, a running feed undoes root's removals at once, and can keep the release from passing](feed_undoes_a_removal_during_a_hold.md) | **open** |

## Crashes and hangs

A node, a server or a client crashed, hung, filled its memory or never recovered.

| what went wrong | state |
| --- | --- |
| [One request's receipt took quadratic time, and a node that restarted waited for it](closing_a_ward_hangs_receipts.md) | mended |
| [A request that changed nothing had a receipt that took gigabytes on every node](receipt_fills_every_node.md) | mended |
| [A standard error that nobody read hung nodes and agents](blocked_log_stops_nodes.md) | mended |
| [A short Ed25519 key at the identity provider let any stranger abort a node](short_provider_key_aborts_node.md) | mended |
| [A name that came and went under a slow export ended the node](toggled_name_kills_node.md) | mended |
| [An administrator with only a scope froze a node's whole API with short models](scoped_admin_freezes_the_api.md) | mended |
| [While one follower's disk hung, the leader's log grew without end](hung_follower_fills_the_leader.md) | mended |
| [A leader whose snapshot had gone bad served it for ever](leader_serves_damaged_snapshot.md) | mended |
| [With two members dead, forced excuses could fail to found a history](forced_excuses_never_end.md) | mended |
| [During a change of the roster, a forced excuse or a skip could leave the nodes stuck](leaving_node_founds_nothing.md) | mended |
| [An excused node that had committed what the others lost kept those entries in place of the new leader's](excused_node_keeps_lost_entries.md) | mended |
| [A node whose disk hung could not be removed, even by force, while an audit segment was missing](forced_removal_never_ends.md) | mended |
| [Unfinished handshakes kept a restarted node out of the cluster](handshake_flood_keeps_a_node_out.md) | mended |
| [Unread replies that repeated a long header filled a node's memory](echoed_header_fills_memory.md) | mended |
| [60 watches of one large entry took a node past 3,000 MB](watchers_fill_memory.md) | mended |
| [One list of SCIM groups took a node past 3,000 MB](scim_list_fills_memory.md) | mended |
| [Lists of short names took many times the memory that their sender was charged](impact_fills_memory.md) | mended |
| [A slow export kept a node from reusing memory, without limit](slow_export_fills_memory.md) | mended |
| [An identity provider's users filled the nodes' memory, whatever the ceiling](provider_outgrows_the_ceiling.md) | mended |
| [Lock-outs of invented names took the state past its ceiling, and stopped a server](lockouts_outgrow_the_ceiling.md) | mended |
| [A scope's expiring grants took ten times its share of the nodes' memory](expiring_grants_outgrow_their_share.md) | mended |
| [A provider's deactivations could take a full state beyond its ceiling](deactivations_outgrow_the_ceiling.md) | mended |
| [Expiries that were set with the right `change` could fill the nodes' memory below the ceiling](unscoped_expiries_outgrow_the_ceiling.md) | mended |
| [Short requests that are costly to apply filled the log ahead of a lock-out](change_admin_stalls_lockouts.md) | mended |
| [A scope's short requests for a link filled the log ahead of a lock-out](scoped_links_stall_lockouts.md) | mended |
| [Whoever had an expired token could use up its holder's rate](dead_token_starves_provider.md) | mended |
| [A server that was far behind ran up a debt that it could never repay](catching_up_never_ends.md) | mended |
| [A range that took over 30 s to send was never delivered](long_range_never_arrives.md) | mended |
| [A slow server changed feeders in the middle of a range, for ever](slow_server_restarts_its_range.md) | mended |
| [A distant server never left a feeder that had frozen](distant_server_keeps_frozen_feeder.md) | mended |
| [A hung disk under the checkpoint made an agent refuse](hung_disk_stops_agent.md) | mended |
| [An agent that started on a hung disk never answered](hung_disk_stops_a_start.md) | mended |
| [A worker could lock the region's file, so that its agent could not restart](worker_locks_agent_out.md) | mended |
| [A forked child of a private cache refused for good once its parent had reloaded](forked_child_refuses_for_good.md) | mended |
| [A standard error that nobody read kept a decision log from ever writing again](blocked_log_stops_decision_log.md) | mended |
| [A burst of single revocations overwhelmed the client that sent it](node_client_loses_burst.md) | mended |
| [On a busy machine, a new JVM brought none of a burst of 1,500 writes into force](java_burst_brings_nothing_into_force.md) | mended |
| [The Java client left a node as silent before it had sent it any write](java_leaves_node_before_writing.md) | mended |
| [A client stayed at a silent node if the other nodes took over 150 ms to answer a probe](slow_witness_hides_a_silent_node.md) | mended |
| [Python's client did not land 20,000 single writes within its timeout](python_burst_outlasts_its_timeout.md) | mended |
| [Python's event loop hung or disturbed some of the applications that it ran in](python_loop_disturbs_its_host.md) | mended |
| [A burst of writes from C ran out of files](c_burst_runs_out_of_files.md) | mended |
| [The Java client reported applied writes as unknown while the JVM's common pool was busy](java_client_needs_common_pool.md) | mended |
| [No client could bring a large batch into force over a slow link](slow_link_never_lands_batch.md) | mended |
| [The Node client hung past its timeout when a reply stalled half-way](node_client_outwaits_its_timeout.md) | mended earlier |
| [`inforce_write` ended its host with `SIGPIPE` when a node closed the connection](c_write_dies_of_sigpipe.md) | mended |
| [A check in a store on a nearly full stack ended the JVM](java_deep_stack_ends_process.md) | mended |
| [A copy of a Go handle was freed while it was still in use](go_handle_copy_is_freed.md) | mended |
| [A host that unloaded the C library died of `SIGSEGV` at its exit](c_library_crashes_after_unload.md) | mended |
| [A running leader stopped if its snapshot had become too short to open](truncated_snapshot_stops_leader.md) | mended |
| [A node whose log had stopped did not exit while its decision log's disk hung](stopped_node_hangs_on.md) | mended |
| [An application could not close its handle, or exit, while its decision log's disk hung](closing_a_handle_hangs_on_its_log.md) | mended |
| [A node or an agent could end without logging why](member_ends_without_a_word.md) | mended |
| [A log that was stopped during its repair could keep its files locked](stopped_repair_keeps_its_files.md) | mended |
| [Five things did not match the software that inforce relies on](mismatches_with_other_software.md) | mended |
| [A snapshot over a shorter tail of a later term spoiled the log](later_tail_outlasts_a_snapshot.md) | mended |
| [The leader deadlocked when holds closed beside bulk writes](leader_deadlocks_with_holds.md) | mended |
| [A question could keep a core busy without end](model_diff_never_ends.md) | mended |
| [One plan took an agent to 1.2 GB](plan-fills-the-agent.md) | mended |
| [A stream of removals starved a large request, and every grant waited with it](removals_starve_an_offboarding.md) | mended |
| [A change that was noted twice at one position could stop every node](repeats_table_panics.md) | mended |
| [A grant of a huge length made a cache panic](huge_lease_panics_a_cache.md) | mended |
| [A node that was cut off from the leader left its writes waiting](cut_off_node_leaves_writes_waiting.md) | mended |
| [A leader whose long packets were lost kept its term, and no write succeeded](leader_that_loses_long_packets_stays.md) | mended |
| [One row that named a hidden group stopped a scoped feed for good](hidden_group_stops_the_feed.md) | mended |
| [A refusal cost 7 times an answer, so refusing workers starved the caches that they waited for](refusals_starve_their_cache.md) | mended |
| [When nodes thawed, every cache sealed its notice again, and a crowded machine refused](thaw_makes_every_cache_seal_again.md) | mended |
| [Supplying or binding a source's relation stops its feed](supplied_relation_stops_the_feed.md) | **open** |

## Time and recovery

A promise about time or recovery was broken.

| what went wrong | state |
| --- | --- |
| [Lock-outs and expiries waited behind many large or medium requests, and healthy servers refused](large_requests_queue_up.md) | mended |
| [A restart replayed short but costly entries without bound](restart_replays_refusals.md) | mended earlier |
| [A leader behind a congested link stopped all writes, and kept the others from an election](congested_leader_keeps_its_term.md) | mended |
| [A throttled leader found nobody to take over, and no write succeeded for 5.8 s](throttled_leader_finds_no_successor.md) | mended |
| [A leader that had lately handed over stayed for up to a minute, however congested it was](slow_leader_stays_for_a_minute.md) | mended |
| [One request at the limits holds the log for over 1 s](one_request_holds_the_log.md) | mended |
| [The costly requests of several callers added up ahead of a lock-out](costly_requests_add_up.md) | mended |
| [One caller's costly lock-outs kept every large request out of the log](costly_lockouts_starve_revocations.md) | mended |
| [Fetching a long entry of the log many times held up lock-outs](fetching_the_log_stalls_lockouts.md) | mended |
| [Ordinary moves and roles committed a few at a time in the whole cluster](moves_and_roles_commit_singly.md) | mended |
| [Cheap lock-outs and removals waited among the costly ones, and bursts of them were refused](cheap_requests_wait_among_costly_ones.md) | mended |
| [A follower that lagged replied late to a write that was in force](lagging_follower_replies_late.md) | mended |
| [A follower that lagged missed a new leader's word that a write was in force](leaders_word_comes_too_soon.md) | mended |
| [Costly dry runs passed for brief ones, and held up lock-outs](dry_runs_pass_for_brief.md) | mended |
| [An offboarding from thousands of groups can wait for one of each other caller](costly_lockout_waits_for_other_callers.md) | mended |
| [A `revoke_all` of a subject in millions of groups holds the log for too long](offboarding_from_millions_of_groups.md) | mended |
| [A write that the leader paces waits for the servers twice](paced_write_waits_twice.md) | mended |
| [With a bare majority, a clock that the log shows to be wrong still delays expiries and renewals](clock_before_the_log_counts.md) | mended |
| [A burst to 9,600 caches on a slow network has held writes for over 2 s](large_fleets_miss_their_bounds.md) | mended |
| [A few TCP timeouts, or one long stall, got a server suppressed](tcp_timeouts_suppress.md) | mended |
| [Two faults were enough to get a server suppressed](two_faults_suppress.md) | mended |
| [A node that had missed an election suppressed servers that had never failed](thawed_node_suppresses_servers.md) | mended |
| [After a power cut amid very large requests, servers refused for over 5 s](power_cut_amid_large_requests.md) | mended |
| [A power cut amid one sync of several entries made nodes discard their logs](torn_group_discards_the_log.md) | mended |
| [One node that booted with its clock before the certificates kept a whole cluster down](clock_before_certificates.md) | mended |
| [`roster replace` of a cluster's only node never finished](only_node_is_never_replaced.md) | mended |
| [A restore reported success while only one node had loaded](restore_returns_while_nodes_load.md) | mended |
| [A server that was far behind could take much longer than 5 s to answer again](far_behind_server_answers_late.md) | mended |
| [One hostile server can keep healthy ones from loading or catching up](one_server_fills_a_nodes_link.md) | mended |
| [A server that has spent its allowance for downloads can take over 5 s to answer again](spent_allowance_delays_recovery.md) | mended |
| [A new agent went back to other servers after one had spoilt its first download](spoilt_first_download_is_shared_again.md) | mended |
| [A very distant server refuses for some seconds when its feeder freezes](distant_server_refuses_for_seconds.md) | mended |
| [Servers refuse while the nodes are cut off from each other](split_nodes_serve_nobody.md) | mended |
| [An import outruns a fleet of slow links](imports_outrun_slow_links.md) | mended |
| [A muted server answers a little longer than its lease](muted_server_answers_past_its_lease.md) | mended |
| [A faulty server that is alone at its relay can cost a write two leases](lone_server_costs_two_leases.md) | mended |
| [A server whose site's relays all froze turned to the nodes late](frozen_site_is_left_late.md) | mended |
| [Overload fed itself, until healthy caches refused](overload_feeds_itself.md) | **open** |
| [10,000 servers that trust no clock can stop the fleet](large_clockless_fleet_collapses.md) | **open** |
| [When two nodes freeze under a large fleet, healthy servers refuse](two_frozen_nodes_cost_refusals.md) | **open** |
| [9,600 private caches on one machine can collapse](private_caches_collapse.md) | **open** |
| [After a short stall of the nodes, a large fleet never recovered](caches_stampede_the_nodes.md) | mended |
| [The archive of an idle cluster reported gaps](idle_archive_reports_gaps.md) | mended |
| [Healthy servers stall on a full machine](healthy_servers_stall_on_a_full_machine.md) | mended |
| [Offboarding a great many tuples held the log for seconds](offboarding_many_holds_the_log.md) | mended earlier |
| [With `--share`, a slow server held up the start of others for up to 45 s](slow_source_holds_up_a_start.md) | mended |
| [A node that failed while it was sampled ended a load that did not need it](failed_sample_ends_a_load.md) | mended |
| [A server does not follow a restore to nodes that it knows only as learners](restore_to_learners_is_ignored.md) | mended |
| [A server that was near only its feeder refused for seconds when that node froze](near_feeder_hides_distance.md) | mended |
| [A near cache whose first replies were slow kept a long lease for 10 s](slow_start_passes_for_distance.md) | mended |
| [A cache that could send but not receive could delay a write by 1.25 leases](deaf_cache_outlasts_a_lease.md) | mended |
| [The lease that `status` showed was shorter than the one that a write waited for](lease_outlasts_its_renewal.md) | mended |
| [A distant cache chose no feeder until it had missed a write](distant_cache_finds_no_feeder.md) | mended |
| [A warning could send a cache to a node that it knew to be slow](warned_cache_turns_to_slow_node.md) | mended |
| [A client with a short timeout kept asking a node that had been removed](client_stays_with_removed_node.md) | mended |
| [A cache that had to reload after a pause escaped its suppression](reload_hides_a_pause.md) | mended |
| [Deactivations by SCIM's PUT committed one at a time](put_deactivations_commit_singly.md) | mended |
| [On slow disks, an election took twice as long after a leader's term had lapsed](lapsed_term_slows_election.md) | mended |
| [A server with a fixed lease of 2 s could delay every write by 250 ms for ever](hostile_lease_delays_every_write.md) | mended |
| [Faults that were 5 to 11 s apart got a server suppressed](short_pauses_suppress.md) | mended |
| [A cache that reloaded behind a lagging feeder was kept out for over 5 s after its own fault](reload_prolongs_suppression.md) | mended |
| [An agent refused for up to a minute after its shared memory had been freed](room_is_noticed_late.md) | mended |
| [A late cache kept a slow feeder if the other nodes had failed a moment before](warned_cache_keeps_slow_feeder.md) | mended |
| [A worker that had been paused left its neighbour alone for 4 times its own pause](paused_worker_shuns_neighbour.md) | mended |
| [A long call was refused as overtaken during a sweep](heavy_call_is_overtaken.md) | mended |
| [An audit segment on a bad sector was never fetched again](unreadable_segment_is_not_mended.md) | mended |
| [After a mass expiry, a change to a model gets a 503 until the sweep is over](mass_expiry_delays_models.md) | no bug |
| [A forced `init` that began as its nodes came up did not listen, and servers refused until a release](founding_does_not_listen.md) | mended |
| [`status` and `doctor` call a healthy relay lagging](busy_relay_is_called_lagging.md) | mended |
| [A distant site refuses checks when all its relays fall silent](distant_site_refuses_without_relays.md) | mended |
| [A large site is slow to leave relays that have lost the nodes](large_site_leaves_its_relays_slowly.md) | **open** |
| [While 5 nodes were cut off from each other, a healthy cache refused a check](split_nodes_leave_a_cache_waiting.md) | **open** |
| [Slow plans of a large request delay small writes](slow_plans_delay_small_writes.md) | **open** |
| [Dead addresses delay a server's download](dead_addresses_delay_a_download.md) | mended |
| [A held script's job was killed without SIGTERM](held_job_gets_no_sigterm.md) | mended |
| [One application's holds can cost the others on its server](holds_crowd_a_server.md) | mended |
| [A command said that no node had answered, although one had refused it](last-attempt-hides-the-refusal.md) | mended |
| [A muted server answered for longer than its adaptive lease](muted_server_outlasts_an_adaptive_lease.md) | mended |
| [A page of 450 checks with links failed, and then plain checks did](page-of-links-shuns-neighbours.md) | mended |
| [A worker that had been paused refused a check on a healthy server](paused-worker-refuses.md) | mended |
| [A server that starts beside relays that cannot serve does not turn to the nodes](restarted_agent_shuns_the_nodes.md) | mended |
| [A site that returns delays writes a second time](returning_site_delays_writes_again.md) | mended |
| [A scoped relay that loads afresh makes its servers reload too](scoped_relay_reloads_its_servers.md) | mended |
| [Nodes that are cut off from each other end every held session](split_nodes_end_every_hold.md) | mended |
| [Two nodes of three could be drained at once](two_nodes_are_drained_at_once.md) | mended |
| [Behind the example for nginx, a large upload got a 503 for ever](upload_looks_like_a_refusal.md) | mended |
| [What a stolen relay had forged outlasted its revocation](forgery_outlasts_a_relays_revocation.md) | mended |
| [A large site refused while its relays were cut off from the nodes](large_site_refuses_in_shifts.md) | mended |
| [A server can refuse if its one node fails together with its relays](lifeline_fails_with_the_relays.md) | mended |
| [Revoking a site's last relay blocked its checks for about 3 s](load_waits_for_revoked_relays.md) | mended |
| [While a revoked relay ran, each restart of an agent discarded its checkpoint](revoked_relay_taints_every_restart.md) | mended |
| [Behind a distant relay without a clock, a slow cache delayed every write](slow_cache_behind_a_clockless_relay.md) | mended |
| [`status` and `doctor` called a relay current although it had no state](stateless_relay_is_called_current.md) | mended |
| [The archiver archived nothing once its first nodes had been replaced](archiver_outlives_its_nodes.md) | mended |
| [A step of one node's hardware clock passes for a revert](clock_step_passes_for_a_revert.md) | **open** |
| [A healthy server 280 ms from its relay could keep no hold](distant_server_keeps_no_hold.md) | mended |
| [A minority's fast clocks made a valid token a 401, and could end it for good](fast_minority_ends_a_token.md) | mended |
| [`store migrate` failed on many large models, and on many modest contexts](migration_fails_on_sizes.md) | mended |
| [`roster remove` counted on a node that had been drained](roster_change_counts_on_a_drained_node.md) | mended |
| [A server kept loading an outdated snapshot from its cut-off relays](server_reloads_for_ever_from_cut_off_relays.md) | mended |
| [A node whose clock was behind issued enrolment tokens that had expired](slow_node_mints_expired_tokens.md) | mended |
| [A migration that had caught up exited with 1 when it was stopped](stopped_migration_always_fails.md) | mended |
| [One disk from a trial made every server refuse until root amended](trial_disk_stops_the_servers.md) | mended |
| [A spare node with a "rehearsal's" disk makes servers refuse](spare_with_a_rehearsal_stops_the_servers.md) | no bug |
| [A backup from the future made the archiver take a new one every 10 s](misdated_backup_sets_off_endless_backups.md) | mended |
| [The chart and the example for Envoy failed in ways that their tests hid](deployments_meet_real_software.md) | mended |
| [The receipts of deleted links held up every reply](discharges_swamp_the_nodes.md) | mended |
| [Beside a large state, a clean restart of an agent refused checks](large_state_outlasts_a_restart.md) | mended |
| [A provider waited for other people's sessions, and nobody heard of those that it left open](provider_waits_for_others_sessions.md) | mended |
| [A clean restart of an agent ends its sessions](restart_ends_sessions.md) | **open** |
| [After a server with sessions has stalled, no removal is verified for 2 s](new_name_spoils_verdicts.md) | mended |
| [On a starved machine, a leader that had lately restarted applied nothing for 7 s](restarted_leader_stops_applying.md) | mended |
| [On a full machine, a large request puts servers over 1 s behind](large_request_delays_expiries.md) | **open** |
| [Of two feeds that start together, one can exit](feeds_race_for_the_publication.md) | **open** |
| [A few changes make every member write, or fetch, the whole state again](state_is_rewritten_whole.md) | mended |
| [The guard gave a 502 when the application had closed a kept link](closed_link_gets_a_502.md) | mended |
| [A denied upload failed somebody else's next request](denied_upload_fails_next_request.md) | mended |
| [The guard turned two kinds of request down without a cause](guard_fails_without_a_cause.md) | mended |
| [Node's client counted its own delay against the node, and sent writes twice](node_client_counts_its_own_delay.md) | mended |
| [A server that is renamed after a crash stays missing](renamed_server_stays_missing.md) | **open** |
| [A write waited 1.7 s for a session whose agent had died](write_outwaits_a_dead_agents_session.md) | mended |
| [Without a clock, a check waits for as long as a clogged line takes](clogged_line_blocks_checks.md) | **open** |
| [The guard took a nurse's note for a request](guard_rejects_plain_notes.md) | mended |
| [Loader criteria refused queries that had been exact](loader_criteria_refuse_sound_queries.md) | mended |
| [A revoked server is still awaited when a relay is revoked](revoked_server_stays_unheard.md) | **open** |
| [Grants that expire one after another keep a list from being answered](steady_expiries_starve_a_list.md) | **open** |
| [A healthy cache went without a lease beside a slow leader and a node that had just restarted](cache_waits_beside_a_slow_leader.md) | **open** |

## Changed tests

Some fixes changed or replaced an existing test. These pages list the changes, with the verdict of a second reader where there has been one.
They name a test as it was called then, so a replaced one is no longer in the tree.

- [The rules for a server's other users, and the SDKs' results](changed-tests/local-users.md)
- [Pooling the tests, and committing their seeds](changed-tests/pooling.md)
- [The fixes to budgets and the ceiling](changed-tests/budgets.md)
- [The fixes to floods of costly requests and of handshakes](changed-tests/floods.md)
- [The tree, stages and reads: a second reading](changed-tests/second-reading-of-the-tree.md)
- [Holds, scopes and the fixes of 0.3: a second reading](changed-tests/second-reading-of-0.3.md)
- [The later fixes of 0.3: a second reading](changed-tests/third-reading-of-0.3.md)
- [The fixes to very large requests](changed-tests/large.md)
- [The allowance for skew between hosts](changed-tests/skew.md)
- [The fixes to the feed, the caches and logging](changed-tests/leases.md)
- [The fixes to receipts, stores and bindings](changed-tests/ledger.md)
- [The fixes to backups, the trail and the clocks](changed-tests/log.md)
- [The fixes to the repair](changed-tests/repair.md)
- [The fix to tears within one sync](changed-tests/tears.md)
- [The fixes to deactivations, tokens and expiries](changed-tests/rights.md)
- [The fixes to the SDKs' clients](changed-tests/sdks.md)
- [The fixes to keys, rights, SCIM and enrolment](changed-tests/security.md)
- [The fix for paused servers](changed-tests/clocks.md)
- [Changed tests: expiry, admission and elections](changed-tests/time.md)
- [The fixes to the commands, imports and exports](changed-tests/tools.md)
- [The fix for clocks that are before the certificates](changed-tests/certificates.md)
- [True verdicts, and wide checks](changed-tests/verdicts.md)
- [Tests that were added for earlier fixes](changed-tests/added.md)
- [The identity provider and OpenFGA's retries](changed-tests/providers.md)
- [Founding records](changed-tests/foundings.md)
- [Marked exports](changed-tests/marked_exports.md)
- [Neighbours and new nodes of another history](changed-tests/other-histories.md)
- [Versions, and the nodes' time](changed-tests/versions-and-time.md)
- [Changed tests: proved verdicts](changed-tests/proofs.md)
- [Ties, and the stand-in after every restore](changed-tests/reverts-and-restores.md)
- [The new leases, proofs and storage: a second reading](changed-tests/new-loop-and-storage.md)
- [Regaining witnesses](changed-tests/witnesses.md)
- [A receipt's timing](changed-tests/timing.md)
- [Sources](changed-tests/sources.md)
- [The rest of 0.4: a second reading](changed-tests/second-reading-of-0.4.md)
- [Changed tests: the roll call, and evidence of a session's end](changed-tests/evidence.md)
- [Changed tests: offboardings beside a source, and the parts of a transaction](changed-tests/offboardings-and-parts.md)
- [Release 0.3's programs are no longer served](changed-tests/release-0.3-goes.md)
- [The release that judges by effect](changed-tests/release-by-effect.md)
- [Changed tests: waits and failovers](changed-tests/waits.md)
- [Changed tests: the second fixes of bodies and loader criteria](changed-tests/bodies-and-criteria.md)
- [The fixes of 0.5: a second reading](changed-tests/second-reading-of-0.5.md)

## Adding a page

Name the file after the case. Its title is a sentence that says what went wrong, and its third line gives the state, such as `State: mended.` Then come the paragraphs
**How it showed**, **Cause**, **Fix**, **Test** and, if there is one, **Cost**. A second reader adds **Review**. List the page above, and count it in the first table.

# What the fixes cost

Where a right answer and an available one conflicted, the fixes chose to refuse. This page gathers the larger costs. Each [bug's page](README.md) has its own in full.

## Availability

| cost | fix |
| --- | --- |
| A call is refused, as `expiry_overdue`, if one of its answers depends on an expiry that is over 1 s late. Promise 16 gives way to promise 15. | [expiry](expired_grant_outlives_leader.md), [two clocks](slow_clock_of_two_prolongs_grants.md) |
| A learner that has served a server's history, and then serves another, makes that server leave its own, as a voter does. | [restores to learners](restore_to_learners_is_ignored.md) |
| A node that was added while it was down, and then starts on a rehearsal's or a trial's disk, makes every server that reaches it refuse, until it is removed or joins with an empty disk. | [restores to learners](restore_to_learners_is_ignored.md) |
| A cache asks a distant node directly up to once a second, while that node's answers come sooner through the feeder. | [slow starts](slow_start_passes_for_distance.md), [near feeders](near_feeder_hides_distance.md) |
| A cluster waits for an operator if most of its disks are known to be bad. So does a node with the disk of a later history. | [bad disks](two_bad_disks_elect_a_stale_one.md), [histories](disk_from_before_init.md) |
| An `excuse` takes 4 s, and needs `--force` more often. A forced one stops the running voters, makes every server load again, and ends all version tokens. | [excuse](excuse_trusts_a_longer_log.md), [its return](excused_member_returns.md), [tokens](lost_token_is_honoured.md) |
| A forced `excuse` fails if a voter restarts meanwhile. After one that was interrupted, the operator may have to move a log away. | [stale founders](interrupted_excuse_leaves_a_stale_founder.md) |
| `skip` needs `--accept-loss` while the cluster has a learner, or if any voter's disk has been replaced or rolled back since the entry. | [used entries](skip_calls_a_used_entry_unused.md) |
| Every restore needs `inforce release`, and servers load the state only after that. Until then, only root may act, besides lock-outs. | [seals](copied_seal_skips_hold.md), [the hold](dismissed_admin_acts_while_held.md) |
| A server that knows of two histories, of which neither has replaced the other, refuses until `inforce release --other-nodes-are-stopped`. That follows a founding which no server has reached, unless it was made from the server's own history. | [dates](misdated_history_lets_old_nodes_return.md) |
| The release of a held cluster needs that flag too, if servers report a history that it has not replaced. An ordinary restore's does not. | [a stray release](stray_release_revives_held_nodes.md) |
| One node of another cluster, under the same authority and at the name and address of a node that servers dial, makes them refuse until that release too. | [a forced `init`](init_on_few_addresses_lets_old_nodes_return.md) |
| The removal of a node waits until a majority has the audit trail, which can take hours. | [the trail](replacing_nodes_drops_the_trail.md) |
| A small write through a node that lags by over 1.75 s gets no receipt, so a removal is reported as unverified. | [lagging followers](lagging_follower_replies_late.md) |
| A node that is starting or being repaired gets up to 2 requests a second from each cache that others feed. One that a cache's feeder cannot hear gets 1. | [new nodes](new_node_is_asked_late.md) |
| A restore and a forced `init` first listen for 4 s, as a plain `init` does. A history that is first reported after a founding, be it by a skip or a forced `excuse`, makes its servers refuse until a release. | [two foundings](two_foundings_replace_each_other.md) |
| A restore and an `init` take 10 s longer, counted from when the slowest running voter serves. A node that restarts refuses requests for 10 s if its cluster is held, or has never taken one. | [new nodes](new_node_is_asked_late.md) |
| A restart that overlaps its predecessor vouches up to 2 s later. | [early starts](early_start_forgets_leases.md) |
| After its `--node` list or a seed's address has changed, an agent needs one of those nodes to be up. | [moved agents](moved_agent_serves_old_cluster.md), [moved names](repointed_host_keeps_old_cluster.md) |
| A grant that is written just after its expiry is no revocation unless a majority's clocks have passed that time. It has allowed for up to 0.5 s after it. | [small errors](skew_of_two_ends_grants_early.md) |
| With a bare majority running, one clock that is under 5 s off makes expiries late, or makes servers refuse before them, by as much. So does a clock that has been far off since the nodes started. | [small errors](skew_of_two_ends_grants_early.md), [large ones](two_wrong_clocks_outvote_the_third.md) |
| If only 3 nodes of 5 have started, one clock that is behind shortens an emergency access by as much, and stops trims. Both are refused while the leader hears too few clocks. | [emergency access](wrong_clocks_prolong_emergency_access.md), [trims](wrong_clocks_trim_the_trail_early.md) |
| If only a bare majority runs, one clock that is ahead can get tokens refused that much early. A node that has just started takes only the root token until it has heard a majority's clocks. | [tokens](slow_clocks_prolong_tokens.md) |
| A node that has started grants no lease, and takes no write or check, until it has heard a majority's clocks. That takes a dial and one message, or as long as its gossip links fail. | [unheard clocks](unheard_slow_clock_allows_overdue.md) |
| With a bare majority running, a clock that has been over 1 day behind since the nodes started keeps the other nodes from signing servers' certificates. | [postdated certificates](postdated_certificate_outlasts_its_lifetime.md) |
| With 2 learners or more, one wrong clock delays expiries unless the right ones that are heard could outvote a minority of all the members. | [learners' clocks](own_clock_confirms_itself.md) |
| While the right clocks that are heard are no majority, one that is far behind delays expiries from a change of the members on, or until it is 5 s behind the last confirmed time. | [a minority's clocks](minority_of_clocks_in_a_model.md) |
| With 2 nodes of 5 down, expiries wait if the other 3 clocks were all behind, until all 3 have been set. | [silent clocks](dead_nodes_clock_votes.md) |
| An agent that restarts while none of its `--node` names resolves refuses until one does. | [lookups](unresolved_seeds_keep_old_cluster.md) |
| A node that wakes from a pause answers 503 for up to 1 minute: to SCIM requests that would restore access, and after an hour's pause to all writes. | [SCIM](scim_backlog_reactivates.md), [old requests](abandoned_attempt_grants_again.md) |
| An administrator of whom nothing says which user she is, or that she is none, has no rights from the provider's first deactivation on. | [unrelated names](unrelated_sub_escapes_deactivation.md) |
| A provider needs `--outside-directory`, unless it is the only holder of `provision` and has no other right. | [people who provision](provisioner_escapes_her_deactivation.md) |
| A provider that was appointed without `--outside-directory` stops at the first deactivation that an operator sends. | [no presumption](presumed_provider_outlasts_deactivation.md) |
| Only the root token issues a provider's token, and revoking a token ends those that were issued with it. | [providers](provider_stops_with_its_issuer.md), [tokens](revoked_token_lives_on.md) |
| An export that overlaps heavy writing can fail, and has to be repeated. | [exports](slow_export_fills_memory.md) |
| A server's debt for snapshots can last 4 times as long while its caches are catching up. | [far behind](far_behind_server_answers_late.md) |
| A cache that renews directly while it lacks a write, and then hears nothing more, lapses about 70 ms sooner on a lease of 500 ms. | [deaf caches](deaf_cache_outlasts_a_lease.md) |
| For up to 2 s after a node has started, a request of over 2 MiB waits there for servers that are behind. | [power cuts](power_cut_amid_large_requests.md) |
| A slow leader causes an election if no successor answers within 500 ms. | [throttled leaders](throttled_leader_finds_no_successor.md) |
| A node, an agent or an application that is ending loses the lines of its decision log that the disk has not taken within 3 s. | [hung disks](stopped_node_hangs_on.md), [applications](closing_a_handle_hangs_on_its_log.md) |
| Log lines are lost while nobody reads standard error. | [logging](blocked_log_stops_nodes.md) |
| A check that meets a lapsed lease blocks for up to 1 s by default, where 9aaba77 promised 300 ms. It can only wait or be refused, and with 300 ms healthy servers refused beside starved nodes. [A handle's setting](../../docs/refusals.md) brings the shorter wait back. | [the grace period](../one-control-loop.md), on which the fixes for [TCP timeouts](tcp_timeouts_suppress.md) and [distance](distant_server_refuses_for_seconds.md) rely |

## Speed

| cost | measured | fix |
| --- | --- | --- |
| Only one large request is in the log at a time, so imports are slower. | 10.7 s instead of 7.0 s for 4 million grants, in a trial of the same window; [with all the fixes](#before-and-after), 2.9 s instead of 2.3 s for 1 million | [pacing](large_requests_queue_up.md) |
| Requests of 2 MiB or more get at most about half of the log's time, and each waits for the audit record of the last. A reply comes later, since its receipt is begun only once the request is in force. The audit trail and snapshots yield the CPU to the log. | a quarter fewer requests of 250,000 changes in the same time, with 5 nodes on 8 cores | [rests](one_request_holds_the_log.md) |
| Short requests that may be costly commit 64 at a time in the whole cluster. Those that prove to be costly take 2 entries, or 3 with a deactivation, and then take turns with large ones. | no | [quotas](change_admin_stalls_lockouts.md), [links](scoped_links_stall_lockouts.md), [their sum](costly_requests_add_up.md), [a first try](cheap_requests_wait_among_costly_ones.md) |
| An offboarding leaves its facts to the sweep from 2,000 on, where it did from 5,000. | no | [a first try](cheap_requests_wait_among_costly_ones.md) |
| Each dial takes one more signature, and a crowded listener checks 2 or 3 more. | no | [handshakes](handshake_flood_keeps_a_node_out.md) |
| A check that reads an expiring edge reads the clock again. | no | [expiry](expired_grant_outlives_leader.md) |
| A request's fingerprint is BLAKE3, on the log's thread. | no | [keys](key_swallows_lockout.md) |
| A batch of checks that meets a write does its work twice. | no | [batches](batch_sees_half_a_write.md) |
| A start rewrites the log's last file, of up to 16 MB and one entry, and needs room for that. | no | [failed syncs](failed_sync_leaves_a_hole.md) |
| In Rust, C and the command, a large write leaves a frozen node later. | about 3 s, where it was under 1 s | [slow links](slow_link_never_lands_batch.md) |
| A cache that is 100 ms or more from the nodes keeps a feed link open to each of them. | no | [distance](distant_server_refuses_for_seconds.md) |
| With `--trusted-lease`, every write waits for a distant server's round trip, up to a third of that length. | no | [distance](distant_server_refuses_for_seconds.md) |
| A server whose link keeps failing for under 1 s delays writes 12 to 23 times before it is suppressed, where it did 3 times. | one lease each | [TCP timeouts](tcp_timeouts_suppress.md) |
| A server that fails in quick succession delays writes 3 times before it is suppressed, where it did twice. | one more fault's delay | [two faults](two_faults_suppress.md) |
| In a slow wave with `--share`, each cache takes up to 2 MiB of samples from its node, and some then load from it. | no | [slow sources](slow_source_holds_up_a_start.md) |
| A server that fails every 5 s or more is not suppressed, and so delays writes each time. | one lease | [pauses](short_pauses_suppress.md) |

The figures of [the performance page](../../docs/performance.md) were all measured before these fixes.

### Before and after

This compares 9aaba77 (before) with b1118408 (after). The later commit also holds the other work of 2b091fcb, so a difference cannot be put down to the fixes alone.
It lacks the last fixes, for [near feeders](near_feeder_hides_distance.md) and [restores to learners](restore_to_learners_is_ignored.md).
Release builds ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB. The fleet had 2,400 workers and made 500,000 checks a second:

```sh
inforce-lab bench steady storm --servers 300 --grants 1000000 --seconds 15 --seed 1
```

Each cell gives the three runs in order. Times are in milliseconds.

| | steady, before | steady, after | storm, before | storm, after |
| --- | --- | --- | --- | --- |
| wait, p50 | 8.52, 8.05, 9.49 | 9.85, 9.83, 10.4 | 9.37, 9.30, 10.2 | 9.96, 10.3, 10.4 |
| wait, p99 | 11.9, 11.0, 13.1 | 13.1, 13.2, 15.4 | 94.3, 90.9, 92.1 | 92.0, 91.7, 93.1 |
| wait, longest | 27.5, 16.1, 19.6 | 34.5, 21.6, 28.7 | 108, 104, 107 | 106, 108, 107 |
| check's call, p99 | 0.0069, 0.0069, 0.0072 | 0.0067, 0.0067, 0.0069 | 0.0067, 0.0064, 0.0067 | 0.0064, 0.0064, 0.0064 |
| check from due, p99 | 0.950, 0.950, 1.11 | 0.786, 0.754, 0.918 | 1.11, 1.18, 1.25 | 0.754, 0.786, 0.754 |
| check from due, p99.9 | 1.44, 1.38, 1.64 | 2.03, 1.84, 2.23 | 1.64, 1.64, 1.90 | 1.64, 1.97, 1.77 |
| check from due, longest | 9.96, 6.03, 8.91 | 24.1, 10.5, 11.0 | 6.03, 8.13, 10.5 | 8.39, 8.91, 5.51 |
| refused on healthy servers | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| refused on faulty servers | 0, 0, 0 | 0, 0, 0 | 36,242, 36,029, 36,332 | 32,042, 31,756, 31,834 |
| stale or wrong answers | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| agents' memory, MiB | 2,449, 2,436, 2,499 | 2,898, 2,874, 2,858 | 2,494, 2,427, 2,501 | 2,903, 2,874, 2,843 |
| sent to caches, MB/s | 14.0, 14.4, 13.1 | 16.8, 16.4, 16.4 | 13.1, 13.0, 12.3 | 16.8, 16.4, 16.4 |

By the medians, the steady wait is 16% longer at p50 and 11% longer at p99, agents use 15 to 17% more memory, and nodes send 17 to 26% more.
Without faults, the slowest waits and checks are slower. In a storm, the wait is 10% longer at p50 and no longer at p99, and faulty servers refuse 12% fewer checks.

Each run ended with an `inforce import` of 1 million grants, for 50,000 users, into a new `inforce up` cluster of 3 nodes and 4 servers.
It took 2.28, 2.13 and 2.82 s before, and 2.61, 2.97 and 2.92 s after, which is 28% longer by the medians, although the ranges overlap.

The third run of each commit waited longer for the host's processors than the others (8 s in all, against under 1 s), which may explain its higher figures. Bursts, expiries and the full size were not measured.
Earlier comparisons with 9aaba77, of commits that had only some of the fixes, found much the same:

| commit | steady wait, p50 | agents' memory | sent to caches | the import |
| --- | --- | --- | --- | --- |
| 414100c4 | about 20% longer | about 15% more | 20 to 30% more | not measured |
| 36e2528f | 14% longer | 16 to 18% more | 23 to 29% more | 23% longer |

## Capacity

| cost | fix |
| --- | --- |
| The ceiling also limits the identity provider's directory: 3 million users need about 2,200 MB. | [the directory](provider_outgrows_the_ceiling.md) |
| Room for the deactivation of 3 million users takes about 270 MB of the ceiling. | [deactivations](deactivations_outgrow_the_ceiling.md) |
| The default ceiling allows 31 million expiries, where they had no limit of their own. | [expiries](unscoped_expiries_outgrow_the_ceiling.md) |
| A scope can put a user in at most 768 plain groups of a store. | [groups](scope_puts_person_in_too_many_groups.md) |
| A scope can add about 500,000 expiring grants a day, where it could add 6 million. | [shares](expiring_grants_outgrow_their_share.md) |
| In a full state, an administrator other than root has 1 MB a day for blocks and for lock-outs of unknown names. | [a full state](lockouts_outgrow_the_ceiling.md) |
| A SCIM list with over about 300,000 members gets a 429. | [lists](scim_list_fills_memory.md) |
| A server's region can be larger by 8 MiB and a sixteenth of the state. | [long calls](heavy_call_is_overtaken.md) |

## Formats and interfaces

Nothing had been published, so formats changed without a new cluster version. **Disks, backups and archives from before the fixes are refused.**
The log's entries, snapshots, audit segments and their hashes, backups, the archive, checkpoints, the region, enrolment tokens, and the messages of nodes and caches all changed. Users will notice these changes:

| change | fix |
| --- | --- |
| An idempotency key belongs to its sender, so a retry under another administrator's name applies again. | [keys](key_swallows_lockout.md) |
| A Python process that has written keeps one thread, and its idle connections for 5 s. In C, calls that overlap and have the same settings share one queue. | [Python](python_burst_outlasts_its_timeout.md), [C](c_burst_runs_out_of_files.md) |
| Under gevent and eventlet, a write from Python can return a quarter later than its reply came. | [greenlets](python_loop_disturbs_its_host.md) |
| Clients send `Inforce-Age`. A request that is an hour old gets a 410, and `import --resume` refuses after an hour. | [old requests](abandoned_attempt_grants_again.md), [imports](late_resume_grants_again.md) |
| Under a caller's own id, a failure that the log did not settle has the outcome `unknown`. In C that is every write. | [repeats](repeat_says_nothing_changed.md) |
| `inforce export` writes JSON lines if anything expires or is suspended. The output of `--csv` cannot be imported. | [exports](export_and_import_give_access.md) |
| `import` refuses removals, and a pipe that does not end with a line break. | [removals](import_hides_failed_lockout.md), [pipes](broken_export_imports_new_grant.md) |
| A restore believes only what a node has signed. A backup by a node that has been revoked since needs `--signed-by`. | [backups](forged_backup_restores.md) |
| A watch from a position needs `origin` on a cluster that has ever begun a new history. | [watches](watch_goes_on_after_restore.md) |
| A certificate is accepted before its start. A member whose clock is behind may accept one that has expired since its own was issued. | [clocks and certificates](clock_before_certificates.md) |
| A new history ends ReadChanges' tokens, and any import or migration that is under way. `/v1/changes` reads the header `Inforce-Origin`. | [tokens](read_changes_goes_on_after_restore.md), [imports](import_goes_on_after_restore.md) |
| A migration that a new history has ended leaves any unfinished copy for an operator to delete. | [the clean-up](failed_migration_deletes_restored_store.md) |
| More receipts are `unverified`, and exit with 3: during a binding's copy, for very large removals, and where the other spelling of a name keeps access. | [bindings](block_verified_during_copy.md), [bounds](closing_a_ward_hangs_receipts.md), [spellings](suspend_verified_beside_typed_grant.md) |
| A slash is refused in a model's type and in a SCIM `userName`, and a path in a node's URL. | [types](lockout_misses_slashed_type.md), [users](deactivation_misses_slashed_name.md), [URLs](url_path_is_dropped.md) |
| Nodes and agents ignore SIGHUP, so closing a terminal does not stop them. | [silent ends](member_ends_without_a_word.md) |
| `no_room` has the status 422, and `--help` beside other arguments exits with 2. | [`no_room`](no_room_settles_nothing.md), [help](check_of_dash_h_is_allowed.md) |

## Release 0.3

Release 0.2 (`a1a4c50e`) and `d4bc52b0` ran alternately, 3 times each, on an idle machine of 32 cores. No answer was stale or wrong, and no slowing shows beside the spread between runs.
The commands were `inforce-lab bench models grants hospital --tuples 200000 --rounds 1` and `inforce-lab bench steady --servers 20 --grants 200000 --seconds 10`.

| each run | 0.2 | `d4bc52b0` |
| --- | --- | --- |
| a check of a grant, p50 in ns | 411, 591, 571 | 621, 421, 421 |
| the same, p99 | 751, 922, 922 | 1,000, 801, 791 |
| a check under the hospital's model, p50 in µs | 2.52, 3.80, 2.17 | 2.36, 2.31, 2.23 |
| the same, p99 | 6.71, 8.70, 5.14 | 6.98, 6.41, 6.15 |
| a write's wait, p50 in ms | 3.68, 3.67, 3.49 | 3.42, 3.44, 3.38 |
| the longest wait | 10.0, 7.81, 7.30 | 11.7, 10.8, 7.06 |

`13a3351c` then ran against 0.2 in the same way. A check took 3 to 20% longer at the median in each pair of runs, and the two commands together took 7% longer.

| each run | 0.2 | `13a3351c` |
| --- | --- | --- |
| a check of a grant, p50 in ns | 401, 411, 591 | 441, 431, 711 |
| the same, p99 | 692, 791, 972 | 962, 831, 1,120 |
| a check under the hospital's model, p50 in µs | 2.25, 2.29, 2.54 | 2.38, 2.35, 2.62 |
| the same, p99 | 5.52, 5.22, 7.00 | 7.07, 5.77, 7.37 |
| a write's wait, p50 in ms | 3.75, 3.62, 3.79 | 3.37, 3.56, 3.54 |
| the longest wait | 9.83, 9.41, 9.45 | 13.6, 10.1, 8.34 |

`db0c5aac` ran against 0.2 likewise. A check of a grant took 5 to 7% longer at the median in each pair, and 16,000 deletions of tuples 7 to 19%. The host kept 0.2's first run waiting for cores.

| each run | 0.2 | `db0c5aac` |
| --- | --- | --- |
| a check of a grant, p50 in ns | 420, 401, 401 | 441, 431, 431 |
| a check under the hospital's model, p50 in µs | 3.97, 2.13, 2.13 | 2.40, 2.84, 2.31 |
| 16,000 deletions of tuples in force, p50 in ms | 110, 111, 97 | 129, 118, 116 |
| a write's wait, p50 in ms | 6.23, 4.70, 3.21 | 3.26, 3.96, 3.10 |
| the longest wait | 17.9, 17.3, 7.10 | 9.22, 12.3, 8.67 |

That data has no provider's users, so a check of somebody with several spellings was not timed. Nor were these:

| cost | fix |
| --- | --- |
| Members of 0.2 and 0.3 do not work together, so the upgrade needs an outage. The log, snapshots, the region and the links have new formats. | [replaying 0.2](../replaying-0.2.md) |
| A scoped server learns the name of each of the provider's users, past and present. | [spellings](../people.md) |
| A request that the log turns down takes a second entry, and waits for it. | [skips](skip_applies_a_refused_request.md) |
| A large request whose 10 plans are spoilt holds the log in one piece, and lock-outs wait for it. | [starvation](removals_starve_an_offboarding.md) |
| Nodes ping each other 10 times a second, and a write waits one more round trip after a silence. | [woken nodes](woken_node_resends_a_grant.md) |
| A silent node delays a server's first answer by 250 ms to 3 s. | [restores](stalled_server_misses_restore.md) |
| A distant silent server delays a write by one more round. | [leases](muted_server_outlasts_an_adaptive_lease.md) |
| Every excuse makes the servers load the state again. | [excuses](plain_excuse_honours_lost_token.md) |
| A precondition on an overdue grant waits for its expiry. | [preconditions](precondition_passes_on_overdue_grant.md) |
| A provider's update may wait about 1 s for anybody's closing session. | [holds](deactivation_outruns_its_holds.md) |
| A release reads the trail since the restore. | [undoing](undo_overrides_lockouts_of_the_hold.md) |
| A node and its snapshots keep up to about 500,000 hashes of names that have gone. This and the next came after `d4bc52b0`. | [names of nobody](name_of_nobody_is_verified.md) |
| A receipt judges older models too, within one more budget. | [pinned models](pinned_model_keeps_verified_access.md) |
| A drain takes 0.3 s longer. | [drains](two_nodes_are_drained_at_once.md) |
| Each cache of a site keeps one link to a node, and probes it once a second. | [lifelines](../lifelines.md) |
| A relay whose clock stood still for over 1 s gets empty leases for 500 ms, in which its servers' checks wait for a round trip. | [returning sites](returning_site_delays_writes_again.md) |
| A snapshot keeps the directory's records that a restore left out, and a release takes time for each. | [undoing](undo_renames_a_leaver_back_in.md) |
| The archiver spends up to 5% of its time rereading. | [damage](archive_damage_goes_unseen.md) |
| Each entry looks up the rights of operators who have unexpired enrolment tokens. | [enrolment](ended_enrolment_token_returns.md) |
| A relay's revocation reloads its site, whose checks are refused if that takes over 5 s. The checkpoint has a new format. | [forgeries](forgery_outlasts_a_relays_revocation.md) |
| A founding record whose signer has expired retires no old node. | [expired keys](expired_key_retires_the_cluster.md) |
| Beside an unheard server with holds, a binding, an unbinding or a store's deletion may take 1.25 s more. | [scoped holds](unbinding_outruns_scoped_holds.md) |
| A write that bears on over about 500 holds of one server waits up to 1.7 s for their checks. | [many holds](holds_crowd_a_server.md) |
| The retry of a write that had applied takes a second entry, and waits for it. | [skips](skip_moves_a_request_to_its_retry.md) |
| A copy is unavailable until its import ends. The export of a store that can have blocks names all the provider's users. | [imports](half-an-import-lifts-a-block-on-rows.md) |
| For a provider's user, a filter calls `lower` on a column of blocked users. Audit volumes have a new format. | [filters](plan_misses_a_spelling.md), [the trail](trail_misses_other_spellings.md) |
| Removals are `unverified` while a server with holds is unheard, and those of a group while any session is stuck. | [stuck sessions](expired_hold_gets_a_clean_receipt.md) |
| A site's cache keeps idle links to 2 nodes of 3, or 3 of 5, and not to one. | [lifelines](lifeline_fails_with_the_relays.md) |
| A cut of 1.4 to 5 s gives a node's requests a 503, where they waited it out. | [cut-off nodes](cut_off_node_leaves_writes_waiting.md) |
| A count among 400,000 rows in PostgreSQL took 174 to 253 ms, against 27 before, and 55 with `jit` off. | [filters](plan_misses_a_spelling.md) |
| The trail's records have a new kind of fact, and may say how far the clocks disagreed. | [watches](trail_misses_other_spellings.md), [clocks](explanation_goes_by_a_fast_clock.md) |
| A restore that meets damage holds two states in memory, unless `--left-out` is given. | [damage](damage_costs_the_rest_of_the_archive.md) |
| A snapshot keeps up to 65,536 writes that ran out of fuel and have not applied. | [skips](skip_moves_a_request_to_its_retry.md) |
| Each allocation adds to a counter of its thread. | [questions](model_diff_never_ends.md) |
| A removal from the roster can wait 2 s longer for a node that has just started, and 5 minutes for a drained one. | [restarts](restart_passes_for_a_whole_trail.md), [drains](roster_change_counts_on_a_drained_node.md) |
| Links have 2 more messages. | [clean stops](clean_stop_spoils_verdicts.md), [scoped relays](scoped_relay_reloads_its_servers.md) |

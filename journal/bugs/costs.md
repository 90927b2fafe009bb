# What the fixes cost

Where a right answer and an available one conflicted, the fixes chose to refuse. This page gathers the larger costs. Each [bug's page](README.md) has its own in full.

## Availability

| cost | fix |
| --- | --- |
| A call is refused, as `expiry_overdue`, if one of its answers depends on an expiry that is over 1 s late. Promise 16 gives way to promise 15. | [expiry](expired_grant_outlives_leader.md), [two clocks](slow_clock_of_two_prolongs_grants.md) |
| While any expiry is overdue, a node makes its own checks, lists and explanations wait, and the breaking of the glass too. After 6 s it refuses them, which lasts as long as the only 2 clocks have never agreed. | [overdue at a node](node_answers_by_overdue_expiry.md), [two clocks](slow_clock_of_two_prolongs_grants.md) |
| A cluster waits for an operator if most of its disks are known to be bad. So does a node with the disk of a later history. | [bad disks](two_bad_disks_elect_a_stale_one.md), [histories](disk_from_before_init.md) |
| An `excuse` takes 4 s, and needs `--force` more often. A forced one stops the running voters, makes every server load again, and ends all version tokens. | [excuse](excuse_trusts_a_longer_log.md), [its return](excused_member_returns.md), [tokens](lost_token_is_honoured.md) |
| Every restore needs `inforce release`, and servers load the state only after that. Until then, only root may act, besides lock-outs. | [seals](copied_seal_skips_hold.md), [the hold](dismissed_admin_acts_while_held.md) |
| The removal of a node waits until a majority has the audit trail, which can take hours. | [the trail](replacing_nodes_drops_the_trail.md) |
| A restart that overlaps its predecessor vouches up to 2 s later. | [early starts](early_start_forgets_leases.md) |
| After its `--node` list or a seed's address has changed, an agent needs one of those nodes to be up. | [moved agents](moved_agent_serves_old_cluster.md), [moved names](repointed_host_keeps_old_cluster.md) |
| A node that wakes from a pause answers 503 for up to 1 minute: to SCIM requests that would restore access, and after an hour's pause to all writes. | [SCIM](scim_backlog_reactivates.md), [old requests](abandoned_attempt_grants_again.md) |
| An export that overlaps heavy writing can fail, and has to be repeated. | [exports](slow_export_fills_memory.md) |
| Log lines are lost while nobody reads standard error. | [logging](blocked_log_stops_nodes.md) |

## Speed

| cost | measured | fix |
| --- | --- | --- |
| Only one large request is in the log at a time, so imports are slower. | 10.7 s instead of 7.0 s for 4 million grants, in a trial of the same window | [pacing](large_requests_queue_up.md) |
| One caller's costly short requests commit a few at a time. | no | [quotas](change_admin_stalls_lockouts.md), [links](scoped_links_stall_lockouts.md) |
| A check that reads an expiring edge reads the clock again. | no | [expiry](expired_grant_outlives_leader.md) |
| A request's fingerprint is BLAKE3, on the log's thread. | no | [keys](key_swallows_lockout.md) |
| A batch of checks that meets a write does its work twice. | no | [batches](batch_sees_half_a_write.md) |
| A start rewrites the log's last file, of up to 16 MB and one entry, and needs room for that. | no | [failed syncs](failed_sync_leaves_a_hole.md) |
| In Rust, C and the command, a large write leaves a frozen node later. | about 3 s, where it was under 1 s | [slow links](slow_link_never_lands_batch.md) |
| A server that fails every 5 s or more is not suppressed, and so delays writes each time. | one lease | [pauses](short_pauses_suppress.md) |

The figures of [the performance page](../../docs/performance.md) were all measured before these fixes.

## Capacity

| cost | fix |
| --- | --- |
| The ceiling also limits the identity provider's directory: 3 million users need about 2,200 MB. | [the directory](provider_outgrows_the_ceiling.md) |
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
| Clients send `Inforce-Age`. A request that is an hour old gets a 410, and `import --resume` refuses after an hour. | [old requests](abandoned_attempt_grants_again.md), [imports](late_resume_grants_again.md) |
| Under a caller's own id, a failure that the log did not settle has the outcome `unknown`. In C that is every write. | [repeats](repeat_says_nothing_changed.md) |
| `inforce export` writes JSON lines if anything expires or is suspended. The output of `--csv` cannot be imported. | [exports](export_and_import_give_access.md) |
| `import` refuses removals, and a pipe that does not end with a line break. | [removals](import_hides_failed_lockout.md), [pipes](broken_export_imports_new_grant.md) |
| A restore believes only what a node has signed. A backup by a node that has been revoked since needs `--signed-by`. | [backups](forged_backup_restores.md) |
| A watch from a position needs `origin` on a cluster that has ever begun a new history. | [watches](watch_goes_on_after_restore.md) |
| More receipts are `unverified`, and exit with 3: during a binding's copy, for very large removals, and where the other spelling of a name keeps access. | [bindings](block_verified_during_copy.md), [bounds](closing_a_ward_hangs_receipts.md), [spellings](suspend_verified_beside_typed_grant.md) |
| A slash is refused in a model's type and in a SCIM `userName`, and a path in a node's URL. | [types](lockout_misses_slashed_type.md), [users](deactivation_misses_slashed_name.md), [URLs](url_path_is_dropped.md) |
| `no_room` has the status 422, and `--help` beside other arguments exits with 2. | [`no_room`](no_room_settles_nothing.md), [help](check_of_dash_h_is_allowed.md) |

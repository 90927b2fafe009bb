# Bugs that tests and reviews found

Each of these bugs was fixed in the system, and most keep a regression test. Those that were found later have [a page each](../bugs/README.md).

## By the simulation

The tests are in `crates/protocol/tests/protocol/recoveries.rs`. None of these gave a wrong answer.

| what went wrong | the fix | test |
| --- | --- | --- |
| After a restore, a cache from the old history looked behind and was granted nothing. It compared histories only on a grant, so it refused until the new log had grown past its position. | It compares on every reply but a starting node's. | `a_cache_from_another_history_reloads_although_it_is_called_behind` |
| A cache reloaded only once every answering node had said that the log was compacted. A node that was removed but still running answered, and was never worth asking, so the cache went round the others without end. | Only nodes that are fit to follow count. | `a_cache_does_not_wait_for_a_lagging_node_to_say_that_the_log_is_compacted` |
| A fenced-out cache that fell so far behind that it reloaded came back as a new incarnation with a clean record, and delayed writes again. | Its conduct passes to the next incarnation on its server. | `a_suppressed_cache_is_not_let_in_again_by_reloading` |
| That fix passed on only a fence. A flapping cache that reloaded after each outage shed its debt before it came to one, and delayed a write every time. | Any debt passes on. | `a_cache_that_reloads_after_each_outage_is_suppressed_like_one_that_does_not` |
| A dead feed link was borne for a number of rounds, which with a 2 s lease came to 2.5 s. With the probation, a server took more than the promised 5 s to answer again. | Half a second of quiet is enough, however long the rounds. | `a_cache_with_the_longest_lease_leaves_a_dead_feed_within_a_second` |

## By the end-to-end tests

The tests are in `crates/cli/tests/cluster`. None of these gave a wrong answer.

| what went wrong | the fix | test |
| --- | --- | --- |
| With one of two servers frozen, `status` said that nobody was delaying writes while a write waited. It judged caches by the fleet's pace, which by design slows when more than a quarter lag. | It names every leaseholder that the node's own log has been ahead of for 100 ms. | `the_longest_lease_keeps_the_promised_bound_and_status_names_the_culprit` |
| Followers took a leader for dead when its connections were reset and their next call was reset too, and elected another. | Only a refused connection counts as death. | `a_leader_is_not_taken_for_dead_because_a_new_connection_breaks_too` |
| A node started just after `kill -9` of its predecessor found the port still held, and exited: in 8 of 12 runs on a busy machine. | Nodes and agents wait up to 3 s for their ports, and a node 1 s for its folder's lock. | `a_member_started_while_its_predecessor_is_still_dying_waits_for_it` |
| An agent that had filled shared memory, and was started again, said that it needed 1 MB: there was no room even for a header, and only a load that had begun knew the whole size. | It reads the snapshot through to measure it. | `an_agent_says_how_much_shared_memory_it_needs_and_its_workers_only_refuse` |
| On an overloaded machine, caches refused during the largest request. Its half a million new names were allocated in a hash table's order, so encoding them missed the processor's caches, and the feed freed them all before it sent a byte. | They are allocated in order and freed after sending: 150 ms of the feed's time instead of 420, and 1.1 s of the ledger's instead of 1.9, in a debug build. A machine that is starved enough still refuses, as [the benchmark's runs](benchmark-runs.md#a-cluster-at-full-size) say. | `the_largest_request_causes_no_election_and_no_refusal_and_is_seen_whole` |
| During the largest request, adaptive leases shrank to 100 ms while the caches still had time left under N2, and lapsed. The policy counted from when the node began the batch, and N2 counts from when it finished. | The policy counts as N2 does. | `the_time_that_a_node_takes_over_a_heavy_batch_shortens_no_lease` in `crates/protocol/tests/protocol/riding.rs` |
| With syncs of 2.2 s, `a_leader_is_elected_however_slow_the_syncs_are` failed once on a busy machine: a new leader lost its term at once. If a follower took the leader's first entry and first heartbeat in one turn, openraft queued the heartbeat's reply behind the entry's, which waits for a sync, and D7's 2 s lapsed. | The follower first gives Raft [an empty append](../unattended-recovery.md#a-heartbeat-behind-the-first-entry). | `a_heartbeat_just_behind_a_leaders_first_entry_does_not_wait_for_its_sync` in `crates/log/src/net/tests.rs` |

## By `inforce-lab verify`, in the fencing policy

The tests are in `crates/protocol/tests/protocol/recoveries.rs`, unless a row says otherwise. None gave a wrong answer.

| what went wrong | the fix | test |
| --- | --- | --- |
| With one node's links delayed by 150 ms, a healthy cache that it fed was fenced out and refused for 3 s. Data kept trickling in, so it saw no reason to leave its feeder. The same happened in a large import, when nodes lag each other by a whole batch. | A node warns a late cache in its lease reply, and the cache tries another feeder. The slack counts from when a node began a batch. | `a_late_cache_is_warned_and_changes_its_feeder_before_it_is_suppressed` |
| After all nodes had restarted, two caches that needed a snapshot held leases that they could not use, and writes waited 1 s for them. With no peers yet, nobody was behind. | A cache that holds no lease gets none while it is behind the log and not gaining. | `a_cache_that_is_stuck_behind_the_log_gets_no_lease_to_delay_writes_with` |
| A server whose links had been slow was still refusing 5 s after they recovered, because a node was deafened meanwhile. It had left its probation owing nearly its limit, so the moment that a change of feeder takes fenced it out again. | A probation clears the debt, and takes 2 s, so that two fit into the promise. | `a_feeder_that_fails_after_a_bad_spell_does_not_keep_a_cache_out_past_five_seconds` in `crates/protocol/tests/protocol/suppression.rs` |
| **A volume of the audit trail was lost.** Two nodes' copies were damaged half a minute apart, nobody read them, and then the third node's disk was wiped. | A node reads all its volumes when it starts, and daily, and fetches those that are damaged. | `a_segment_that_was_damaged_while_its_node_was_down_is_replaced_unasked` in `crates/cli/tests/cluster/audit.rs` |

## By reading how relayed leases are kept

| what went wrong | the fix | test |
| --- | --- | --- |
| A cache that was cut from its preferred node still got that node's answers through its feeder, took the node for well, and turned to it again every 5 to 10 s. That cost it the feed, and a cache that reached one node its leases too. | A node is fit to follow only while its direct link is up. | `a_cache_never_turns_to_a_node_that_it_hears_only_through_its_feeder` in `crates/protocol/tests/protocol/riding.rs` |

## By the log's own tests

The tests are in `crates/log/tests/cluster`. This gave no wrong answer.

| what went wrong | the fix | test |
| --- | --- | --- |
| A cluster of one node that was idle for a second refused every write from then on. A leader is doubted once no majority has answered it for that long, and a lone voter has nobody to hear from. | A lone voter is never doubted. | `an_idle_leader_is_not_taken_for_an_isolated_one` |

## By migrating from a real OpenFGA

| what went wrong | the fix | test |
| --- | --- | --- |
| Deletions during `store migrate` made OpenFGA's pages pass over other tuples, or never end. | [The whole history is replayed.](../openfga.md#migration) | `a_running_store_is_migrated` in `crates/cli/tests/cluster/outside/openfga.rs` |

## By the benchmark

| what went wrong | the fix | test |
| --- | --- | --- |
| With the leader frozen for 3 s, one run in four had writes waiting until it thawed, although another led after 0.6 s. A follower answered "unknown", the client failed over to the frozen node, and requests queued for it learned of its silence only a hundred at a time. | When one request finds a node silent, the client moves them all. A node proposes a write once more to the new leader before it says "unknown". | `writes_that_queue_for_a_frozen_node_all_move_on` in `crates/http/tests/client.rs` |
| In a burst of 200,000, healthy agents lost their leases while waiting for the allocator's lock, which a thread of low priority held. | [An allocator that needs no lock for it.](../bursts.md#refusals-that-were-not-the-bursts) | None that is sure to fail: it takes hundreds of agents and ill luck. `inforce-lab bench burst-large` showed it in five runs of seven. |

## By real power loss

| what went wrong | the fix | test |
| --- | --- | --- |
| A cut left servers with torn checkpoints, so they downloaded the state. The nodes' saved ranges were not synced either. | [Both are synced.](../starting.md#real-power-loss) | `a_power_cut_that_drops_every_unsynced_byte_spares_the_checkpoint_and_its_ranges` in `crates/cli/tests/cluster/disks.rs` |
| A server that had to download waited up to 3 s for the dead node, on each round of the nodes. | It dials the next after 250 ms. | `a_silent_node_holds_up_no_other_and_a_slow_one_is_not_given_up` in `crates/cache/src/backoff.rs` |

## By a second, independent checker

| what went wrong | the fix | test |
| --- | --- | --- |
| On a busy machine a node took 4 to 6 s to replay 50,000 entries, and after a power cut checks were refused for up to 9 s. Each suspension started a thread for its receipt, and the next write that read the reverse index waited for it to be scheduled. | [A short backlog is applied in place.](../starting.md#a-mixed-log) | `only_a_long_backlog_gets_a_thread` in `crates/ledger/src/reverse.rs` |
| During a replay, each write looked at the pins of up to 8,192 writes that waited for their receipts. | It looks only at the oldest. | `the_writer_is_not_slowed_by_the_pins_that_are_held` in `crates/index/tests/index/model.rs` |
| A node that was replaying its log told the archiver that the log was gone. If no other node answered, the archiver reported a gap, and earlier backups replayed only up to it. | That node says that it is unavailable. | `a_node_that_is_replaying_its_log_does_not_say_that_the_log_is_gone` in `crates/cli/tests/cluster/archives.rs` |
| **A node that had been cut off suppressed healthy servers for 2 s as their links came back.** They refused if another minority failed just then. | A node that hears under half of its servers blames nobody, until 3 s after. | `a_node_that_was_cut_off_does_not_blame_a_cache_whose_links_come_back_last` in `crates/protocol/tests/protocol/suppression.rs` |
| One outage suppressed a server if a request from before it arrived ahead of the cache. | The report that it has caught up is not charged. | `one_outage_is_forgiven_even_if_a_request_from_before_it_arrives_ahead_of_the_cache` in `crates/protocol/tests/protocol/suppression.rs` |

## By the test of another release's disk

| what went wrong | the fix | test |
| --- | --- | --- |
| A node whose log had stopped sometimes exited with "cannot write the audit trail: its thread has ended", in place of the real reason. The log drops the scribe as it stops, and the two reports raced. | A scribe that was only dropped reports nothing. | `a_writer_that_is_dropped_has_not_failed` in `crates/audit/src/writer.rs` |

## By reading the code that the simulation does not run

Each was shown with a failing test before it was fixed. Both gave a wrong answer.

| what went wrong | the fix | test |
| --- | --- | --- |
| An administrator with `change_under` took a resource out of their own scope with `unset_parent`. The retry of that request was then judged out of scope, and answered `not_applied`, although it had applied. | A request that is out of scope now, but has applied under its id, is answered as a repeat. | `a_retry_is_answered_although_its_first_attempt_took_the_resource_out_of_scope` in `crates/cli/tests/cluster/rights.rs` |
| `revoke_all` spared a membership of `scim/deactivated` from an earlier request, but cancelled one from its own. So a request that joined that group and then revoked all left the person unlocked, even one who had been locked before. | It spares both. | `revoke_all_spares_a_deactivation_that_the_same_request_makes` in `crates/ledger/tests/ledger/cases.rs` |

## By `inforce-lab verify`, after all nodes had restarted

| what went wrong | the fix | test |
| --- | --- | --- |
| A cache was given a lease before it could be called stuck, and was then renewed although it could use none of them: writes waited 976 ms under a 500 ms lease. Why it was stuck is a guess from reading the code: the pause before dialing a feeder had grown to about the time after which a quiet feeder is given up. | A cache that can use none of its leases is judged as a newcomer is. A node that answers is dialed with hardly a pause. | `a_cache_that_never_reaches_its_first_floor_delays_writes_for_about_one_lease` |

## By `inforce-lab verify`, in itself

| what went wrong | the fix | test |
| --- | --- | --- |
| On starved cores the administrator held up its own connection to a node while it parsed an export, and seven attempts broke `Wait`. | [It parses on another thread.](../judging-from-outside.md#a-wait-that-was-the-administrators-own) | None: it depends on how the runtime queues its tasks. |
| `verify --binary` could not drive the last release: its workers were given `--fallback`, and their records were misread. | Those workers get no neighbours, a fixed lease and a folder of their own. | None: it needs that release's binary |

## By asking what one request can cost

[The design](../bounded-entries.md) has the figures. Tests without a path are in `lab/fuzz/src/cases.rs`.

| what went wrong | the fix | test |
| --- | --- | --- |
| **A request of 3.5 MB took every node past 800 MB, again at each start.** Its audit record spelled out a role's name for each of 600,000 actions. | A large record keeps each name once, under the same hash. | `a_packed_record_is_small_and_has_the_hash_of_the_spelled_out_one` in `crates/audit/src/stored.rs` |
| The roles of one request could list 16 million actions, and counted as a few changes in the queue of writes. | They may list 250,000, and each counts as a change there. | `the_roles_of_one_request_list_up_to_the_limit_of_actions` in `crates/api/tests/decoding.rs` |
| A SCIM or AuthZEN body of 16 MiB could hold 2 million objects, of about 600 bytes each once parsed. | Values are counted before they are parsed. | `a_short_body_of_too_many_values_is_not_parsed` in `crates/http/src/body.rs` |
| Reading the trail spelled such a record out again, and a page could hold 10,000 large entries. | An entry shows effects on roles up to 32 MiB, and counts the rest. | `crates/audit/tests/large.rs` |
| **Deleting a SCIM group of 250,000 members was refused**, and they kept its grants. | No limit counts what an operation takes away. | `a_group_is_deleted_however_many_members_it_has_but_an_old_refusal_stands` |
| A SCIM rename of 1 kB could stand for 750 MB of changes. | What an operation adds must fit in 64 MiB. | `a_rename_that_would_write_over_64_mib_is_refused_but_its_deactivation_is_not` |
| Removing 10,000 SCIM members who were none took 77 MB for their names. | Only a member leaves. | `removing_members_who_are_none_costs_nothing_for_their_names` |
| Finding a user by name read every user who had that name as an email or `externalId`: 3.4 s for a write of 5,000 joins. | Names have an index of their own. | `a_name_that_many_users_have_as_their_external_id_is_quick_to_look_up` |
| Every act copied every administrator's scopes, which could be 1 GB. | Copies of the register share them. | `an_act_does_not_copy_every_administrators_rights` |

## By asking what one administrator can do to other people's checks

[The decision](../unbounded-walks.md) has the options and figures.

| what went wrong | the fix | test |
| --- | --- | --- |
| A 256th role that included `read` was accepted, and every check of `read` was then an error. So were 256 ancestors, or 1,024 groups. | Walks have no bound, and roles are searched from both ends. | `among_ten_thousand_roles_only_those_that_include_the_action_allow_it` and `a_cycle_of_any_length_is_walked_to_its_end` in `crates/index/tests/index/walks.rs` |
| One ward's administrator gave her ward 300 parents, which broke a grant on another ward. | The same, and a scoped request may leave at most 64 links above a resource. | `a_ward_manager_cannot_tangle_the_ward_but_can_revoke_in_any_tangle` in `crates/cli/tests/cluster/rights.rs` |
| **One ward's administrator held up all revocations for minutes.** Each of her changes walked 65,000 links while the log waited. | One search serves the whole request, and follows each link once. | `no_depth_takes_a_resource_out_of_a_subtree_except_in_the_first_edition` in `crates/ledger/tests/ledger/scopes.rs` |

## By reading what clients and operators are told

| what went wrong | the fix | test |
| --- | --- | --- |
| While every server refused, `status` exited 0 with "2 of 2 caches current": one node's lease counted as current. | Each lease request says whether the cache refuses. If all do, `status`, the console and `/metrics` report an outage. | `status_does_not_let_a_lone_nodes_leases_pass_for_health` in `crates/cli/tests/cluster/diagnosis.rs` |
| One item with a missing or mistyped part failed a whole AuthZEN batch. | Each item is parsed by itself. | `a_malformed_item_of_a_batch_is_false_and_spoils_no_other` in `crates/cli/tests/cluster/authzen.rs` |

## By reading what the documents admitted

Each test fails without its fix.

| what went wrong | the fix | test |
| --- | --- | --- |
| An agent in a crash loop, or one that flapped with good spells of over 2 s, was never fenced out. | [Absences follow the server's name.](../fencing.md#a-server-that-fails-again-and-again) | `crates/protocol/tests/protocol/suppression.rs`; `an_agent_that_keeps_crashing_is_suppressed_until_it_stops` in `crates/cli/tests/cluster/agents.rs` |
| That fix at first fenced out a healthy cache that was slow to apply bursts. A review found it. | Only a whole lease of silence is an absence. | `crates/protocol/tests/protocol/stragglers.rs` |
| Pauses shorter than a lease then escaped, and a life that never caught up let its successor in. | [The cache says when it was paused, and how old its process is.](../fencing.md#what-only-the-cache-knows) | `suppression.rs` as above; the drills of `lab/sim`; `an_agent_that_keeps_pausing_briefly_is_suppressed_until_it_stops` |
| A cache that was heard but deaf delayed a write by a lease and a quarter. | [Its leases count from when it fell behind.](../fencing.md#a-one-way-partition) | `a_cache_that_is_heard_but_deaf_delays_a_write_by_one_lease` in `crates/protocol/tests/protocol/recoveries.rs` |
| That fix allowed for a quarter of a lease, but a round on a slow clock is longer. Four seeds in a million found it. | It allows for two sevenths. | `so_does_one_whose_clock_is_slow`, in the same file |
| With 1% of packets lost, a change of feeder could take a second, and healthy servers refused. | [A second connection races the first.](../packet-loss.md) | `a_lost_syn_is_not_waited_a_second_for` in `crates/link/src/socket.rs` |
| **A deactivated person was let back in**, by a SCIM `active: true` that had lain in a paused node. | [The log turns down a request that would reopen what was closed since it arrived.](../scim-on-the-model.md#a-request-that-is-held-up) | `an_activation_that_lies_unread_in_a_frozen_node_does_not_undo_a_deactivation` in `crates/cli/tests/cluster/scim.rs` |
| **A restore lost the audit history**, unless its volumes had been copied by hand. | [`backup` and `restore` carry them.](../audit-trail.md#in-backups) | `a_restore_brings_back_the_whole_audit_trail_and_a_later_backup_adds_only_new_segments` in `crates/cli/tests/cluster/backups.rs` |
| A node that was cut off told a dismissed administrator, in `whoami`, that they had their rights. | It answers after a barrier. | `a_node_that_is_cut_off_shows_nothing_to_a_token_that_was_revoked_meanwhile` in `crates/cli/tests/cluster/rights.rs` |
| The console said "Not applied" of a write that had applied, if the browser sent it twice and the right was lost in between. | [A refusal counts only once the request's id has been read.](../console.md#never-claiming-a-failure-falsely) | "as the browser resends" in `crates/console/tests/suspend.test.js` |
| A damaged word in a region's tables made a worker deny instead of refuse. | [The tables have checksums.](../index-layout.md#decisions-within-records) | `random_damage_never_allows_or_denies_wrongly` in `crates/index/tests/index/damage.rs` |
| **One audit volume that the cluster had lost made every backup fail**, and its good state file was thrown away. | [The state is kept first, then every volume that can be had.](../audit-trail.md#in-backups) | `a_segment_that_the_cluster_has_lost_costs_a_backup_nothing_else` in `crates/cli/tests/cluster/backups.rs` |
| A damaged volume in a backup's folder counted as saved, until a restore needed it. | [Downloads and changed files are checked, and the others in turn.](../audit-trail.md#in-backups) | `a_saved_segment_that_is_damaged_is_fetched_again_or_else_reported_each_time` in `crates/cli/tests/cluster/backups.rs` |
| **A lone revocation could look hours late in the audit trail**: its `in_force_by` was the time of a later read, and differed between nodes. | [Reads move no sighting, and the leader logs the last one alone.](../audit-trail.md#what-to-record) | `a_lone_revocation_keeps_the_time_when_it_came_into_force` in `crates/cli/tests/cluster/audit.rs` |
| **One new name could make every server refuse at once.** If it made a large table grow, that was done on the thread that renews leases, because the range was short. While 12 million names grew to 18 by small writes, 225 of 120,587 checks were refused (one run). | A range that might make a large table grow goes to a spare thread. The same trial refused none; a write still waited 0.8 s. | `a_small_delta_is_quick_unless_it_might_make_a_large_table_grow` in `crates/index/tests/index/memory.rs` |

## By attacking the log and its operation

| what went wrong | the fix | test |
| --- | --- | --- |
| **A leader whose `fsync` hung stayed leader and ready**, and all writes stopped once 256 MB waited for the audit trail. | [A probe times each disk, and a stalled leader hands over.](../../docs/disks.md#a-disk-that-hangs) | `a_leader_whose_disk_hangs_hands_over_says_so_and_recovers` in `crates/cli/tests/cluster/disks/stalls.rs` |
| **An entry that crashed every node did so again at each start**, and the only way out was a backup. | [The nodes name the entry, and `inforce skip` founds the cluster anew without it.](../poison-entries.md) | `an_entry_that_crashes_every_node_is_named_skipped_and_audited` in `crates/cli/tests/cluster/poison.rs` |
| `init` succeeded without forming a cluster, if the nodes had no `--peer`. | The founder introduces the members. `init` and `restore` fail unless all join and one leads. | `init_forms_a_cluster_of_nodes_that_were_given_no_peers` in `crates/log/tests/cluster/members.rs` |
| **One `roster add` under the wrong name stopped all writes**, by moving a voter to where nothing listened. | The leader first hears that voter at the new address, and no other process at the old one. | `a_voter_is_not_moved_to_an_address_where_it_does_not_answer` in `crates/cli/tests/cluster/roster.rs` |
| `roster replace` called a member "not a member", by the status of a node that had just restarted. | The command reads the members behind a barrier. | `a_node_that_has_just_restarted_calls_no_member_a_stranger` in `crates/cli/tests/cluster/roster.rs` |

## By attacking the ports

[Admission control](../admission-control.md) has the design.

| what went wrong | the fix | test |
| --- | --- | --- |
| **Silent connections with no certificate made every node exit**, by taking the files that the log needed. | Each kind of connection has a share of the files, and a stalled handshake makes way. | `strangers_that_stall_make_way_for_a_member_at_the_same_address` in `crates/link/tests/links.rs`; `connections_of_all_kinds_leave_files_for_the_log` in `crates/link/src/budget.rs` |
| 8 silent connections closed an agent's share port. | It has the same listener as a node. | `silent_connections_do_not_keep_a_cache_from_its_source` in `crates/cache/src/load/tests.rs` |
| Each silent connection kept its HTTP place for 1 s, so a crowd kept clients in the backlog. | It makes way after 50 ms. | `a_crowd_of_silent_connections_does_not_keep_a_client_waiting_in_the_backlog` in `crates/http/tests/hostile.rs` |
| One certificate could hold thousands of links, which slowed every write. | A quota for each name, and one in all. | `links_are_bounded_for_each_member_and_in_all_but_not_between_nodes` in `crates/link/tests/links.rs` |
| One certificate could invent incarnations and send reports without end. | One incarnation for each link, a rate limit on new ones, and one report for each frame sent. | `one_certificate_gets_only_so_many_links_incarnations_and_reports` in `crates/cli/tests/cluster/certificates.rs` |
| **One server could make healthy servers refuse**, by sending frames of 16 KiB in TLS records of 1 byte on all its links. With data after TLS's `close_notify` it slowed writes to 180 ms. | A cache's frame has at most 256 bytes, and a link ends if its frames do not account for its bytes. Each frame counts towards the task's turn. | `a_cache_may_send_its_longest_message_but_not_in_tiny_records` and `a_link_that_has_many_frames_waiting_lets_other_tasks_run` in `crates/link/src/receiver.rs` |
| One server could save up reports and send them at once. After 8 minutes it had 14 million for each node, which held writes up for 1.3 s. | A link saves up 1,024 at most. | `a_cache_cannot_save_up_reports_to_send_at_once` in `crates/cli/tests/cluster/certificates.rs` |
| Revoking a certificate closed no idle link. | A revocation wakes the links that wait. | `revoking_ends_an_idle_link_whether_the_log_or_a_file_says_so` in `crates/link/tests/links.rs` |
| A revocation counted only where somebody copied a file, and was not audited. | It is an entry in the log. | `a_revocation_in_the_log_closes_idle_links_is_audited_and_outlasts_a_snapshot` and `an_agent_learns_from_the_log_that_a_nodes_certificate_is_revoked` in `crates/cli/tests/cluster/certificates.rs` |

## By reviewing how snapshots are shared

Each test fails without its fix.

| what went wrong | the fix | test |
| --- | --- | --- |
| **One server could use up a node's memory**, by asking for a snapshot every 20 s and reading each a frame at a time, for hours. | [A node keeps four at most.](../sharing-snapshots.md#what-a-review-found) | `readers_that_never_finish_keep_only_a_few_snapshots_in_memory` in `crates/feed/src/feed/snapshots/tests.rs` |
| A wave that was restarted while the node kept its snapshot was all sent to one source, whose ticket was out of date, and so came back to the node. | A server keeps its place in the tree, with its new ticket. | `a_wave_that_starts_again_forms_the_same_tree_with_its_new_tickets` in `crates/protocol/src/sharing.rs` |
| A node took a cache that did not need its digests yet for stalled, once they filled the link: 227 kB in one trial, or a snapshot of 450 MB. A slow source then cost the whole download. | Only the limit on standing by applies to digests. | `a_cache_with_a_slow_source_can_fall_back_though_its_digests_have_filled_the_link` in `crates/feed/src/feed/snapshots/tests.rs` |

## By reading how directories and regions are used

| what went wrong | the fix | test |
| --- | --- | --- |
| **A revoked grant was allowed for good.** 2 agents with the same `--data` wrote one draft, and left a new head over an old state. Each half passed its own checksum. | [The directory is locked, each draft has its own name, and 1 checksum covers the whole checkpoint.](../files-and-directories.md) | `a_new_head_over_an_old_state_is_not_loaded` in `crates/cache/src/checkpoint.rs`; `a_second_agent_with_the_same_data_directory_refuses_to_start` in `crates/cli/tests/cluster/directories.rs` |
| A second node with the same `--data` deleted the first node's unfinished audit volume before it found the directory locked. | The audit directory is locked before it is tidied. | `a_second_node_with_the_same_data_directory_touches_nothing_in_it` in `crates/cli/tests/cluster/directories.rs` |
| A backup that was overwritten in place while `restore` read it could be sealed under the first file's header. | `restore` verifies it again before the cluster is founded. | `a_snapshot_that_is_overwritten_by_another_after_it_was_opened_fails_its_checksum` in `crates/log/src/disk/tests.rs` |
| The authority's key and revocation list were not synced, and 2 revocations at once could lose one. | They are written like every other file, under the directory's lock. | `revocations_at_the_same_time_all_count` in `crates/link/tests/links.rs` |
| Under the usual umask, any user could read a node's log and an agent's checkpoint. | Files are made 0600, and directories 0700. | `whatever_holds_names_is_private` in `crates/cli/tests/cluster/directories.rs` |
## By reading the code about administrators

[One page](../administrators.md) has the reasons for these fixes.

| what went wrong | the fix | test |
| --- | --- | --- |
| **A suspended or deactivated administrator could resume himself.** | Whoever is locked out has no rights. | `whoever_is_locked_out_has_no_rights_but_root_always_has` in `crates/cli/tests/cluster/administrators.rs` |
| **An operator could grant under another's name, and trim the evidence.** | Entries name their token and its issuers, the trail has a minimum retention, and `verify` says what was trimmed. | `an_operator_cannot_act_in_anothers_name_unseen_nor_erase_it` in `crates/cli/tests/cluster/administrators.rs` |
| A dismissed operator kept the tokens that he had issued for others. | A token stops with any of its issuers. | `the_tokens_that_somebody_issued_stop_with_them_even_after_a_snapshot` in `crates/cli/tests/cluster/administrators.rs` |
| Anybody with an account at the identity provider could add entries to the log. | Only an administrator causes a barrier. | `requests_from_the_unappointed_and_the_locked_out_do_not_grow_the_log` in `crates/cli/tests/cluster/oidc.rs` |
| An ID token was taken for an access token. | It is refused. | `only_a_current_token_that_the_provider_signed_for_this_service_gets_in` in `crates/cli/tests/cluster/oidc.rs` |
| An email counted as verified unless the token said `false`. | The token must say `true`. | `an_email_names_an_administrator_only_if_it_is_said_to_be_verified` in `crates/cli/tests/cluster/oidc.rs` |
| One entry stamped 30 years ahead stopped every later trim, which still exited 0. | Its volume goes with the next that is old enough. | `a_wrong_timestamp_neither_holds_up_a_trim_nor_takes_younger_entries_with_it` in `crates/audit/tests/histories.rs` |
| **A leader whose clock was years ahead revoked every grant that had an expiry.** | The other nodes' clocks outvote it. | `a_leader_whose_clock_is_years_ahead_ends_no_grant_or_token_and_trims_no_trail` in `crates/cli/tests/cluster/expiry.rs` |
| A token issued under such a clock lasted for years, and issuing it deleted all the others. | It is refused, and the others stay. | `a_token_issued_in_the_future_neither_lasts_until_then_nor_ends_the_others` in `crates/rights/src/administrators/tests.rs` |
| On a read-only disk an agent loaded the same useless checkpoint without end, and never answered. | The agent remembers that it gave the checkpoint up. | `a_useless_checkpoint_is_not_loaded_again_although_the_disk_keeps_it` in `crates/cache/src/checkpoint.rs` |
| After a region's file was deleted, every new worker was refused, and the agent said that it was ready. | The agent makes a new region within 1 s, and `/readyz` opens the path as a new worker would. | `a_deleted_region_is_made_again_and_the_agent_is_not_ready_meanwhile` in `crates/cli/tests/cluster/directories.rs` |
| After a restore to new addresses, an agent dialed those in its checkpoint and ignored `--node`. | An address from `--node` is tried when the log's fails, or is silent for 1 s. | `a_node_is_found_at_its_fallback_address_if_its_own_is_closed_or_silent` in `crates/link/tests/links.rs` |
| After the restore of a backup that was over 128 elections old, a cache refused for ever: it had forgotten the eras that would have shown the difference. | A lease reply names its log's origin. | `a_cache_from_another_history_reloads_however_many_elections_it_has_seen` in `crates/protocol/tests/protocol/recoveries.rs` |
| A process that mapped a region and then made no check, such as a pre-fork master, kept that region's memory until the agent had no room to restart. | [The agent frees a closed region's pages itself.](../files-and-directories.md#a-region-that-somebody-still-maps) | `a_reader_that_idles_keeps_no_memory_of_a_closed_region` in `crates/index/tests/index/lifecycle.rs` |
## By attacking the fixes for lock-outs and costly entries

| what went wrong | the fix | test |
| --- | --- | --- |
| **A ward's administrator held up a revocation for 58 s**, with 600 short requests that each took 0.2 s to refuse. An identity provider did for 6 s, by renaming a large group 300 times (debug builds). | [A client with limited rights has a quota of work that waits for the log.](../bounded-entries.md#many-requests) | `a_client_that_has_used_its_quota_holds_up_only_itself` in `crates/node/src/write/admission.rs` |
| **A client that hung up gave back its admission permit while its entry still waited**, so large requests held up a revocation for 61 s. | A task keeps the permit until the log has applied the entry. | `a_scoped_administrator_cannot_queue_costly_moves_even_by_hanging_up` in `crates/cli/tests/cluster/administrators.rs` |
| **A fired administrator's token worked again** once SCIM created a new user with the same name. | That name is a 409 until the administrator is dismissed. | `a_new_holder_of_an_administrators_name_does_not_revive_their_token` in `crates/cli/tests/cluster/administrators.rs` |
| **A SCIM deactivation was a 400** if another attribute in its body was malformed. | The deactivation applies alone. | `a_deactivation_applies_alone_if_the_rest_of_its_body_is_malformed` in `crates/scim/tests/scim/locks.rs` |
| **`suspend` of a renamed user's old name said "in force"**, and locked out nobody. `suspend` of an administrator with no grants was refused as unknown. | A name that holds only a deactivation is unknown, and an administrator's is known. | `a_renamed_users_old_name_is_unknown_and_an_administrators_is_not` in `crates/cli/tests/cluster/lockouts.rs` |
| **Renaming a SCIM group that an administrator had joined to `scim/deactivated` let its members in.** | The deactivation moves with the group, and whoever is removed from it is suspended. | `a_provider_frees_nobody_from_a_group_that_an_administrator_deactivated` in `crates/scim/tests/scim/locks.rs` |
| A ward's administrator let 240,000 grants with long names expire together. The audit entry was 749 MB, and 1 watcher took the node to 2.4 GB. | An expiry entry revokes at most 21,845 grants. | `a_mass_expiry_is_split_so_that_no_audit_entry_is_larger_than_a_request` in `crates/ledger/tests/ledger/cases.rs` |
| The audit entry of a `revoke_all` had no bound either. | Past 128 MiB, effects are only counted. | `a_revoke_all_of_any_size_is_read_in_bounded_memory_and_can_still_be_searched` in `crates/audit/tests/large.rs` |
| The fuzzer's seeds missed 2 quadratic mutants: a scope search that remembers nothing, and a `revoke_all` that lists a subject's grants each time. | Both shapes are written out, and a third case shows that the budget can fail. | `a_scoped_request_follows_each_link_of_a_long_chain_once` in `lab/fuzz/src/cases.rs` |

## By reading for ways past a lock-out

| what went wrong | the fix | test |
| --- | --- | --- |
| **`revoke-all` or `leave` on a team of a suspended firm let its members back in.** | [The safeguard `lifts_lockout`.](../safeguards.md) | `a_request_is_refused_exactly_if_it_frees_somebody_without_a_resume` in `crates/ledger/tests/ledger/lockouts.rs` |
| **`suspend` of a misspelt name said "in force"**, and locked out nobody. | [The safeguard `unknown_subject`.](../safeguards.md) | `a_command_that_would_miss_or_lift_a_lockout_needs_a_flag` in `crates/cli/tests/cluster/lockouts.rs` |
| **After a restore and replay, a SCIM update of a display name reactivated a deactivated user**, since `active` came from the restored record. | Only a request that says `active: true` lifts a deactivation, and a replayed one shows in the record. | `only_a_request_that_says_active_lifts_a_deactivation_that_the_record_does_not_know` in `crates/scim/tests/scim/locks.rs` |
| **A SCIM user could take over, or lock out, a group of the same name.** | A name is a provider's user or has members, whichever came first. | `a_name_is_a_providers_user_or_a_group_whichever_came_first` in `crates/cli/tests/cluster/scim.rs` |
| **A SCIM deactivation was refused along with a rename** to a name that was taken. | The deactivation applies alone. | `a_user_cannot_take_a_groups_name_and_is_deactivated_even_if_their_request_tries` in `crates/scim/tests/scim/locks.rs` |
| **`watch` left out dismissals and revoked tokens**, so nobody would have repeated them after a restore. | It shows every request that applied. | `a_watch_shows_only_what_applied_and_ends_with_its_watchers_dismissal` in `crates/cli/tests/cluster/audit.rs` |

## By attacking those fixes

| what went wrong | the fix | test |
| --- | --- | --- |
| **After the crashing nodes were wiped in turn, `skip` dropped an acknowledged revocation, and said "It was never acknowledged".** | That takes a majority of voters whose disks are older than the entry. | `nodes_that_were_wiped_in_turn_do_not_call_an_entry_unacknowledged` in `crates/log/tests/cluster/poison.rs` |
| **A restarted node took Raft links and commands from revoked certificates** until it had applied its log: for good, if it was waiting for a member. | The node keeps the list in a file, and reads that before it listens. | `a_node_that_has_restarted_refuses_revoked_certificates_before_it_has_applied_the_log` in `crates/cli/tests/cluster/certificates.rs` |
| An agent made a deleted region directory again with mode 0700 and its own group, which locked every worker out while `/readyz` said ready. | It restores the mode and the group, or stays not ready. | `a_deleted_region_directory_comes_back_with_the_mode_that_lets_workers_in` in `crates/cli/tests/cluster/directories.rs` |
| A node whose log file alone hung, or whose data directory had been deleted, said that it was ready. | Real writes are timed too, and the probe looks for the directory. | `a_hang_of_the_log_alone_and_a_deleted_directory_show_too` in `crates/cli/tests/cluster/disks/stalls.rs` |
| **A SCIM provider could take over a group that was empty, or any name under `group/`**; and a deleted user's name locked out whoever joined it later. | [Nodes remember which names are groups](../safeguards.md#users-and-groups), and an administrator hands one over explicitly. | `a_provider_gets_no_administrators_group_even_if_it_is_empty_or_comes_later` in `crates/cli/tests/cluster/scim.rs` |
| **After a restore and a replay by hand, a provider's update of a renamed user let in the fired person who had had the old name since.** | A repeated rename or deletion drops the record. | `after_a_restore_and_a_replay_by_hand_no_update_lets_in_anybody_who_was_fired` in `crates/scim/tests/scim/names.rs` |
| A node that heard its peers over 200 ms late told a new administrator 403. | It asks the leader for a read index. | `a_node_that_hears_late_does_not_call_a_new_administrator_a_stranger` in `crates/cli/tests/cluster/oidc.rs` |
| Asking whether an administrator is locked out read any number of groups while the log waited. | The walk ends at 20,000 memberships, on the side of the lock. | `a_walk_above_too_many_groups_is_cut_short_on_the_side_of_the_lock` in `crates/ledger/tests/ledger/lockouts.rs` |
| A ward's administrator slowed somebody's checks to 2.5 ms with made-up actions. | She may give a subject 64 actions on a resource. | `actions_on_one_resource_are_counted_after_the_request_and_only_if_it_adds_to_them` in `crates/ledger/tests/ledger/scopes.rs` |
| Each client that did not read its download kept an audit segment in memory. | 4 such downloads at once. | `clients_that_do_not_read_hold_only_a_few_segments_and_keep_no_export_out` in `crates/cli/tests/cluster/audit.rs` |
| `roster replace` with a misspelt old name succeeded once the new node was a member. | Nodes remember former members, and refuse any other stranger. | `every_node_is_replaced_whether_it_leads_or_is_dead` in `crates/cli/tests/cluster/roster.rs` |
| **Breaking the glass was refused while 100 of the person's accesses waited for a review.** | [The limit is a rate.](../break-glass.md#a-full-list) | `slow_reviewers_never_refuse_an_emergency_but_a_flood_is_refused` in `crates/rights/src/review_list.rs` |
| **Revoking a role on a ward said nothing, though the person kept one of its actions, or a chart in the ward.** | [The receipt walks down from both.](../receipts.md#roles-and-wards) | `a_revoked_role_on_a_ward_is_followed_to_its_actions_and_charts_within_a_bound` in `crates/ledger/tests/ledger/receipts.rs` |
| On a crowded machine a cache left its feeder in the middle of the largest range, for a node that had caught up and ranked higher, and began again. | A range that has begun is finished, unless its feeder fails. [The test that showed it still fails](../bursts.md#the-largest-request-on-a-starved-machine) when the machine is starved. | `a_better_ranked_node_that_catches_up_waits_for_the_end_of_a_long_range` in `crates/protocol/src/policy/feeder.rs` |
| One certificate could abandon a lease of 2 s every 7 s, or outvote a small fleet with 64 lagging incarnations. | [A budget for each name.](../admission-control.md#a-budget-for-each-name) | `crates/protocol/tests/protocol/hostile.rs` |
| Relayed lease requests passed no rate limit, and a server could download snapshots and the log without end. | One allowance for each server. | `relayed_and_direct_requests_share_one_rate_limit` in `crates/cli/tests/cluster/certificates.rs` |
| A node with a wiped disk, which knew of no revocation yet, spoke to a revoked cache. | A node that has not caught up tells a cache nothing. | `a_node_with_a_wiped_disk_serves_a_revoked_cache_nothing` in `crates/cli/tests/cluster/certificates.rs` |
| A check that was paused while its region was freed died of SIGBUS if the tmpfs was full. | The fault maps zeroes over a freed region, and the check refuses. | `a_reader_outlives_its_region_being_freed_on_a_full_file_system` in `crates/worker/tests/worker/namespaces.rs` |
| A provider's rename left a user's tuples under the old name, and so shed a patient's block. | A rename moves every tuple, and is refused if one cannot spell the new name. | `no_rename_and_no_offboarding_by_the_provider_lifts_a_block` in `crates/cli/tests/cluster/stores.rs` |
| What was shared with a group's members outlived the provider's deleting that group, and the provider could take over a store's group by its name. | A deletion takes the tuples that cannot deny, and the name needs a hand-over. | `a_bound_store_follows_the_providers_groups_and_keeps_their_blocks` in `crates/cli/tests/cluster/stores.rs` |
| Prometheus could verify no enrolled server's certificate: its issuer's name was outside the issuer's own name constraint. | The name is `NODE.issuer.cache.inforce`. | "Prometheus, over https" in `deploy/tests/rehearse.sh` |
| `cert revoke --publish` refused a `ca` from the config file. | The command checks for it, and not the parser. | `the_operators_pages_work_as_printed` in `crates/cli/tests/cluster/deployment.rs` |
| Where groups can be blocked, the members of any deleted group kept the access of its parents. | Its tuples are spared only if a block reaches through it. | `a_deleted_group_keeps_its_members_only_if_a_block_reaches_them_through_it` in `crates/cli/tests/cluster/stores.rs` |
| A condition that nested 32 deep overflowed a worker's stack of 128 KiB, and one that chained `optMap` stalled the node that checked its types. | A small stack is swapped for a larger, and the checker has only CEL's standard macros. | `no_nesting_overflows_a_small_stack_or_stalls_the_checker` in `crates/condition/tests/conditions.rs` |
| 4 MiB of tuples' contexts, all short values, held the log for longer than their size allows. | Each value counts towards the request's limit. | `requests_of_any_shape_stay_within_their_budget` in `crates/node/src/fuzz.rs` |
| A flag that requires another was refused if that one was in the config file; and `oidc-issuer` there, with no audience, silently turned sign-in off. | The file's values join the command line. | `a_setting_satisfies_a_flag_that_requires_it_and_requires_what_its_flag_does` in `crates/cli/tests/cluster/command_line.rs` |
| An agent on a locked directory gave the cause twice. | A cause that its error already ends with is left out. | `an_agent_runs_from_a_config_file_alone` in `crates/cli/tests/cluster/command_line.rs` |
| **Whoever had stolen an issuer could trade a forged certificate or token at another node, and go on reading all permissions after the issuer's revocation.** | [Nodes issue only for tokens and keys that the log knows.](../enrolment.md#what-the-nodes-sign-with) | `what_a_stolen_issuer_signs_cannot_be_traded_for_another_issuers_certificate` in `crates/cli/tests/cluster/enrolment.rs` |
| **An issuer could certify any IP address, and so pose as a node's https port to administrators.** | Its name constraint excludes all addresses. | `a_nodes_issuer_can_certify_no_ip_address` in `crates/cli/tests/cluster/enrolment.rs` |
| **`cert revoke-server` with a misspelt name said "revoked", and locked out nobody.** | A name that `status` does not list needs `--allow-unknown`. | `revoking_a_misspelt_server_is_an_error` in `crates/cli/tests/cluster/enrolment.rs` |
| A node went on signing useless tokens and certificates with a revoked issuer. `cert renew` kept that issuer, and one from another authority too. | The node declines, and the renewal replaces the issuer. | `a_revoked_issuer_signs_nothing_and_renewing_its_node_replaces_it` in `crates/cli/tests/cluster/enrolment.rs` |
| A node whose clock was days ahead replaced a server's good certificate with one that no other node accepted. | The server first tries a new certificate on another node. | `a_server_keeps_no_useless_certificate_from_a_node_whose_clock_is_wrong` in `crates/cli/tests/cluster/enrolment.rs` |
| The console's audit page and its export failed at the first entry about a store or a tuple. | They have words for each. | "the trail tells of stores, models, tuples and their expiry" in `crates/console/tests/stores.test.js` |
| **One refused tuple, from any administrator, crashed each node that was then asked for the audit trail.** Its context had serde_json's reserved key, which sorting put first. A model could do the same, also by growing past its limit. | JSON enters the log only if it reads back as the same. | `no_json_enters_the_log_that_a_node_cannot_read_again` in `crates/cli/tests/cluster/stores.rs` |
| A model with a field `id` that is no ULID crashed the node that showed it through OpenFGA's API. | The stored id replaces the field before it is read. | the same test |
| **Once any team could be blocked, `revoke_all` left every membership of every team**, and a deleted group that carried a block left its members in all its parents. | [Only what a real block depends on stays.](../relations.md#a-tuple-that-both-grants-and-denies-at-an-offboarding) | `an_offboarding_spares_only_what_a_block_depends_on` in `crates/ledger/tests/ledger/relations/reasons.rs` |
| **`revoke_all` of a group left what was shared with its members, and the receipt said nothing.** | It takes the group's usersets too. | the same test |
| **A `leave` after a `revoke_all` of its group could keep the membership's tuple, and the receipt said nothing.** | Every spared tuple that can grant is judged. | `a_receipt_tells_of_a_membership_that_a_leave_had_to_spare` in `crates/ledger/tests/ledger/relations/reasons.rs` |
| **Suspending a firm that had its members only by tuples said "locks out 1 person", and locked out nobody.** A `leave` lifted a block on its group, unasked. | The safeguards refuse both, and the receipt says "reached nobody". | `safeguards_refuse_a_leave_that_lifts_a_block_and_the_suspension_of_a_mere_object` in `crates/ledger/tests/ledger/relations/reasons.rs` |
| **After a plain or `--hold` restore of a sealed cluster, a later `--replay` still trusted the seal, and served without the revocations made in between.** | Every restore uses up the seals in its archive. | `a_restore_that_replays_nothing_uses_up_the_seal_too` in `crates/cli/tests/cluster/archives.rs` |
| While an identity provider hung, every signed-in request queued for 3 s behind each attempt to fetch its keys. | Once a fetch has failed, only one request waits for the next. | `a_provider_that_hangs_holds_up_one_request_and_not_everybodys` in `crates/node/src/http/oidc.rs` |
| `setup` put the keys of a node called `servers` into the directory that goes to every server. | Its own directories' names are refused. | `setting_up_again_changes_the_addresses_and_keeps_every_key_and_edit` in `crates/cli/tests/cluster/deployment.rs` |
| **One check under a wide model took 3.3 s, and a call of 20 stopped its agent's HTTP port for 65 s.** Only visits were counted. Under an ordinary model, 1,000 checks of an object with 1,000 teams took 1.2 s. | A check's steps are bounded, and count towards its call's. OpenFGA's batches yield at an agent, and end after 3 s at a node. | `the_steps_of_a_check_and_of_a_call_are_bounded_however_few_their_visits` in `crates/ledger/tests/ledger/relations/cases.rs` |
| **A contextual tuple with a false condition hid a stored block.** | The displaced tuple is undecided: it denies under `but not`, and grants nothing. | `a_false_contextual_tuple_hides_a_stored_grant_but_no_block` in `crates/ledger/tests/ledger/relations/conditions.rs` |
| **With `may_ask: [user:*] but not viewer`, `viewer` passed for a block: `revoke_all` kept it, and the receipt said nothing.** | A subtracted relation that remains is `unchecked`. | `a_receipt_is_not_silent_about_a_permission_that_another_relation_subtracts` in `crates/ledger/tests/ledger/relations/reasons.rs` |
| A model that dropped a condition or a kind of user from `blocked` lifted those blocks, and its receipt said nothing. | It is in `now_allowed`. | `the_receipt_of_a_model_that_ignores_a_block_says_so` in `crates/ledger/tests/ledger/relations/reasons.rs` |
| **An export left out, in silence, the blocks that no model admitted just then.** A tuple whose condition only an older model admitted stopped the import. | Each tuple names a model that admits it, and no block is left out. | `an_export_names_a_model_that_admits_each_condition_and_drops_no_block` in `crates/ledger/tests/ledger/relations/conditions.rs` |
| An administrator with one relation's scope could put 1,025 teams on a patient, and so turn other people's checks into errors. | At most 128 usersets or links of a kind. Depth is still open. | `a_scoped_request_crowds_no_object_with_usersets_or_links` in `crates/ledger/tests/ledger/relations/cases.rs` |
| **A dismissed or suspended operator could enrol a server with a token from before, and read all permissions.** | A token is judged by its issuer's rights when it is spent. | `an_operator_who_is_locked_out_cannot_enrol_a_server_with_a_token_from_before` in `crates/cli/tests/cluster/enrolment.rs` |
| A stranger who sent a token with an unknown key and hung up cancelled the fetch of the identity provider's keys, and barred the next for 5 s. Repeated, that kept a withdrawn key valid for 1 hour, and then locked out all who sign in there. | The fetch runs in a task of its own. | `a_stranger_who_hangs_up_cancels_no_fetch` in `crates/node/src/http/oidc.rs` |
| A model that had to wait for a copy waited for the caches at each of up to 7 attempts, so one slow cache could delay it by more than promise 5 allows. | An attempt that must wait is not put in force. | `a_model_that_waits_for_a_copy_is_sent_again_without_waiting_for_a_server` in `crates/cli/tests/cluster/openfga.rs` |
| One expiry or sweep could remove 21,845 contexts of 32 KB, which takes about 1 s. | Contexts count towards the bound, and such an entry took 64 to 94 ms on a busy machine. A client's own removal is still unbounded. | `an_expiry_or_a_sweep_removes_no_more_context_than_a_request_may_carry` in `crates/ledger/tests/ledger/relations/conditions.rs` |
| `excuse`, just after the nodes had started, released only some of them: one had not yet heard another, and refused for lack of a majority. | The command waits up to 2 s for the nodes that it reaches to hear each other. | `an_excuse_that_would_lose_what_a_cache_has_seen_must_be_forced` in `crates/cli/tests/cluster/disks.rs`, which failed once under load |
| Judging 7 contexts of 8,000 lists each took up to 320 ms in the fuzzer, 6 times its budget, to build values that were then dropped. | They are judged from their text. | `judging_a_context_builds_none_of_the_values_that_may_be_anything` in `crates/ledger/tests/ledger/relations/conditions.rs` |

At the limits and on a busy machine, the fuzzer still exceeds its time budget in seeds 0 to 2. The largest models take 35 to 67 ms against 51,
with a flat profile, and a receipt of 250,000 joins in a bound store up to 3.6 s against 2.8. A tiny model's 69 ms were, by `perf`, nearly all inside
glibc's allocator. The fuzzer uses that one, and nodes use mimalloc, so its times may overstate theirs.

## Found by simulating the paced feed

| run | seeds | failures |
| --- | --- | --- |
| before these fixes | 163,100 | 17, all of the first row below |
| after the first two fixes | 464,900 | 10: 7 of the third row, and 3 of the last |
| after all of them | 436,300 | none |

| bug | fix | test |
| --- | --- | --- |
| A cache that every other node had told to reload went on to the slow node. | It reloads without asking a slow node. | `a_cache_that_is_too_far_behind_for_the_other_nodes_reloads_rather_than_follow_a_slow_one` in `crates/protocol/tests/protocol/feeders.rs` |
| A held feed link slept through its report if subscribers had joined meanwhile. This was found by reading. | A report wakes any link whose turn has come. | `a_held_link_is_woken_by_its_report_even_if_the_round_has_grown_meanwhile` in `crates/protocol/tests/protocol/pacing.rs` |
| A new cache took every node to be up to date, and could follow one that had left the roster or stalled. | Its first choice passes over a node that trails the cache, or is far behind another node. | `a_new_cache_passes_over_a_node_that_is_far_behind` and the test after it, in `crates/protocol/tests/protocol/feeders.rs` |
| The simulation fed a new incarnation on its predecessor's subscription, which no real connection allows. | The simulated node closes that link. | none, since the product was not at fault |

## Before release 0.1

| what went wrong | the fix | test |
| --- | --- | --- |
| Short of CPU, the Java client took a live node for silent, and sent its writes again to the next. The likely cause is that a JVM's first probe loads classes, and so is late where its second is not. With 8 runs at once on 2 cores, 10 of 16 failed. | The first probe stays open until 2 ticks after another node has answered. None of 32 such runs then failed; without those 2 ticks, 2 of 16 did. | `test_a_node_that_answers_probes_is_alive_though_it_answers_no_write` in `sdks/conformance` |
| On a busy machine, a stand-in node twice counted more of the Java client's writes at once than its window of 1,024: 1,379 and 1,043. The client had repeated writes that were still under way. | An attempt's timeout had included its wait inside the HTTP client, which opens a connection for each write. It now starts again whenever a connection takes one of its writes. With 4 runs to a core, 1 of 8 failed before, and none of 40 afterwards. Counting from when a write itself left was not enough: 2 of 28 then failed. | `test_a_burst_waits_in_the_client_for_a_place_in_its_window` in `sdks/conformance` |
| **An import that stopped halfway could allow what the exported store denied.** Under `a: x but not y` and `b: y but not x`, both kinds of tuple came first, in any order, and each granted until the other arrived. | A tuple that can both deny and be blocked is exported first as a tombstone, and later as it is. | `no_part_of_an_import_allows_what_the_whole_denies` in `crates/ledger/tests/ledger/relations/tombstones.rs` |
| A macro went through a map in a random order, so that a condition such as `x.map(it, it)[0] == 'a'` could answer differently from one check to the next. | Macros go through a map in the order of its keys. | `a_macro_goes_through_a_map_in_the_order_of_its_keys` in `crates/condition/tests/conditions/main.rs` |
| For each expiry of over 5,000 facts, the audit trail read every fact that has an expiry. Beside 8 million such grants, an administrator with a scope put the trail a minute behind in 33 s, and every read of the trail waited. | It reads only those that are due. In the same attack, a read of the trail then waited 50 ms at most. | `listing_a_mass_expiry_takes_no_longer_beside_grants_that_are_not_due` in `crates/ledger/tests/ledger/relations/removals.rs` |
| `inforce check` said `refused` of a malformed check, and of one that has no answer under its model, although no other server could answer those. | It says `error`, as the decision log does. | `a_name_that_two_stores_have_is_an_error_for_checks_queries_and_scopes` and `a_bad_line_gets_one_answer_and_the_worker_goes_on` in `crates/cli/tests/cluster` |
| `inforce audit` and `inforce watch` printed a tuple among an entry's effects as it is stored: `ana STORE:patient#treats@user patient/2`. | They print `user:ana treats patient:2 --store STORE`. The JSON is as it was. | `no_rename_and_no_offboarding_by_the_provider_lifts_a_block` in `crates/cli/tests/cluster/stores.rs` |
| The clients in Go, Java, Node and Python outlasted their caller's timeout, which only ended the retries. Given 1 s, each took 3 s at a silent or trickling node, and over 5.6 s at a busy one. | The timeout ends an attempt too, as in Rust. So that this seldom turns a known outcome into doubt, a client backs off only if 250 ms then remain. | `test_no_write_outlasts_the_timeout_that_its_caller_gave` in `sdks/conformance` |
| When a cache's feeder and one more node of 5 failed together, its checks could wait for 600 ms. | [A rescue asks all nodes but the feeder.](../overload.md#a-majority-was-one-too-few) | `a_rescue_finds_a_majority_of_five_although_another_node_fails_with_the_feeder` in `crates/protocol/tests/protocol/congestion.rs` |
| On a busy server, every write and every expiry waited for a thread that ran at nice 7. | [The thread keeps its share of the CPU.](../bursts.md#long-slices-in-place-of-a-low-priority) | None that is sure to fail, since it is a matter of time. `the_thread_keeps_its_nice_value` in `crates/index/src/scheduling.rs` covers the call. |
| **While handshakes took over 500 ms, a cache that lost or left its feeder never found another.** It turned to the next node after 500 ms without news, and that dropped the dial. A stranger with 6,000 unfinished handshakes at each node could so make the restart of one node stop servers for as long as the flood lasted. | A link or a dial is given up only once a later dial has succeeded. Under the same flood, only the restarted node's subscribers refuse, for up to about 3 s. Making the policy more patient instead would have kept a cache longer at a node that accepts no links. | `crates/cli/tests/cluster/strangers.rs` |
| A server that took its leases only through its feeder held up `drain` and roster changes, and only its own log said so. A hostile one could not be found. | The node that answers names a server that has no link to it. | `a_node_is_not_drained_or_removed_while_a_server_reaches_another_only_through_a_feeder` in `crates/cli/tests/cluster/roster.rs` |
| A cache that kept its old feed link while every new dial failed did not back off, because each message on that link reset its count of failures. With a message every millisecond or two, it dialed 187 times in a second. | Only a link that is not being replaced resets the count. | `dials_that_keep_failing_back_off_although_the_old_link_works` in `crates/cache/src/feed.rs` |
| A single 40 ms of late reports took a feed's round from 20 ms to 250, which slowed every write for 2 s. | [A round grows 3 times at most in each such spell.](../one-control-loop.md#a-hiccup-that-became-a-250-ms-round) | `a_hiccup_widens_the_round_by_one_step_only` in `crates/protocol/tests/protocol/pacing.rs` |
| A write or an expiry that had waited for one large request could be applied in one batch with the next, and so wait for both. | A long command begins a new batch. | `a_short_command_is_not_applied_in_one_batch_with_a_later_long_one` in `crates/log/tests/cluster/proposals.rs` |

# The suspected losses of 0.2, and its limits

Independent testing of a1a4c50e left some losses and stale answers without a script, and the manual called others limits. This page gives the outcome of each.

## Suspected

| item | outcome |
| --- | --- |
| 8 stale answers in a starved soak with restores | [Mended](bugs/stalled_server_misses_restore.md). No [starved run](runs/starved-runs.md) has had one since. |
| Seed 45805 of `foundings` | [Mended](testing-restores-and-pauses.md#the-emptied-node), and staged on real processes. |
| The trail failed to verify after a full disk | [A cause is reproduced and mended](bugs/fetching_passes_for_tampering.md). It was a false alarm. |
| The same after a restore from a backup that was stopped | [A cause is reproduced and mended](bugs/stopped_backup_never_gets_its_segments.md). |
| A replay of staged and small writes differed | Not reproduced, and no record was kept. [A later tester's replays](runs/promise-checks-0.3.md#staged-requests-against-a-twin) agreed 8 times under faults, and differed 4 times after a gap that `restore` reported. 0.2 had [such a gap at every lull](bugs/idle_archive_reports_gaps.md). |
| A paused relay's clock | [Mended](bugs/paused_relay_passes_a_late_clock.md). |
| Logged verdicts after a skip | [Mended](plans-after-a-skip.md). That fix had bugs of its own, [below](#restores-and-skips-inside-a-stage). |
| Links that are given twice | [Mended](bugs/link-given-twice-is-united.md). |
| openraft's untruncated tail | [Mended](bugs/later_tail_outlasts_a_snapshot.md). Its test stops the node between the snapshot and the purge. |

## Called limits

| item | outcome |
| --- | --- |
| A plain excuse beside an old disk | [No design can see the loss](undecidable-cases.md#disks-histories-and-clocks). [No token of a lost change passes](bugs/plain_excuse_honours_lost_token.md). |
| Damage in the archive | [The archiver finds and bridges it](bugs/archive_damage_goes_unseen.md). What remains is a known issue. |
| A node lists audit volumes before it has them | The list is replicated state, and a backup asks each node in turn. Two bugs beside it are mended: [a false alarm](bugs/fetching_passes_for_tampering.md), and [a removal that came too soon](bugs/restart_passes_for_a_whole_trail.md). |
| A server without its data, or a worker with no agent, follows old nodes | Mended for a server that reaches a new node within 3 s. [No design can do more](hearing-of-a-restore.md#what-no-design-can-avoid). |
| A resent SCIM request, a keyless write after 10 minutes, a request with no age after an hour | [Each is, byte for byte, a new request](undecidable-cases.md#requests-and-rights). A delay inside a node [is caught](paused-nodes.md). |
| A reverted node misses the revert | [It needs a device outside the snapshot, or a peer that has run throughout](undecidable-cases.md#disks-histories-and-clocks). |
| An agent lists two clusters | It refuses if both answer. [Otherwise nothing tells it which is meant](undecidable-cases.md#disks-histories-and-clocks). |
| A SCIM group's name after a restore | [Mended](bugs/restored_group_keeps_lost_name.md). |
| A block on a group ends when the membership expires | [Promise 15 demands that](undecidable-cases.md#requests-and-rights). |
| A command whose only argument is `-h` | [Narrowed to that one case](bugs/help_passes_for_success.md), which is a request for help. |
| One disk from a trial | [Mended](bugs/trial_disk_stops_the_servers.md) for an earlier trial on the same machines. |
| A step of the hardware clock | [Open](bugs/clock_step_passes_for_a_revert.md) for a step at one node. It loses nothing, and gives no stale answer. |

## Restores and skips inside a stage

The oracle already put expiries, restarts, models, unbindings and dismissals between the pieces of a stage. Its [further seeds](../lab/oracle/src/foundings.rs) add three things:

- a restore of the present state, after which the sender tries again;
- the skip of an entry that decided nothing, after which every later request is judged again, and must come to the same;
- the skip of a recent write, which is held to the reference model without that write.

At first 20 of under 400 histories failed. They showed [edges that outlived their skip](bugs/skip_loses_its_own_sweeps.md), [attempts that were misread](bugs/skip_misreads_whole_entries.md), and later [a tuple that a rename lost](bugs/skip_drops_an_older_models_tuple.md).
The new seeds have been run only a few hundred times. Seed 1125000231 failed through [the oracle's own fault](bugs/oracle_fails_a_search_after_a_skip.md).

`verify --stages` freezes, kills and cuts off nodes, dismisses the sender, and unbinds a store, each while a large request with expiring grants is under way. With `--backups` it also takes backups then, and holds their restores to the record.
No interface shows a stage, so it aims by the time that such a request takes, and can miss. It is therefore no part of CI. Its checker knows neither bindings nor a second history, so it judges only what an unbinding does to the rest, and it leaves skips to the oracle.

# The scripts of known bugs, on 0.4

Independent testers have written 312 scripts, each of which shows one bug on real processes. A model that had written neither them nor the fixes ran them all, on a release build.
They had 6 cores of a machine whose load was between 100 and 550, so no time below is a figure. Up to 16 ran at once, and those that pin their processes to cores ran one after another.

A script passes, shows its bug, or cannot set its scene, which is no pass. Most take a clear refusal for a fix.

## Results

| kind | scripts | passed at `1598ff51` |
| --- | --- | --- |
| a change is lost | 19 | 19 |
| an answer is stale | 30 | 30 |
| security | 31 | 31 |
| an answer or a receipt is wrong | 90 | 90 |
| a crash or a hang | 36 | 36 |
| a bound on time | 33 | 33 |
| other people's input | 33 | 33 |
| older bugs | 40 | 40 |

**No script showed its bug.** They include all that failed at `b8d87f4a`, and the paused virtual machines under QEMU. Their controls were not run.

These could not set their scene at first, apart from those that lacked an SDK's library or are adapted below:

| script | the first run | the second |
| --- | --- | --- |
| `mass_expiry_is_late` | Beside other scripts, a million grants were not written in the 23 s that it allows. | It passed. |
| `paused_node_undoes_deactivation` | Beside 15 others, the emulated node did not answer within 60 s of its boot. | It passed, with fewer beside it. |

## On the final code

We chose 93 to run again: all of lost changes and stale answers, and those that failed at `b8d87f4a` and measure no time. They ran at nice 19 beside the full CI, with the SDKs' libraries of `1598ff51`. The other 219 were not run again.

| build | run to their end | passed | showed a bug | set no scene |
| --- | --- | --- | --- | --- |
| `15ac96d3` | 73 | 71 | 0 | 2 |
| `fa7d0aee`, the packaged static program | 58 | 56 | 0 | 2 |

**Up to 12 of the static program's passes prove nothing.** Those scripts use code that injects faults through `LD_PRELOAD`, which a static program ignores. Without them, 89 of the 93 passed on one build or both.
The others are `failover_drops_deactivation`, `late_resume_grants_again` and `long_timeout_grants_again`, which ran only on the static program, and the first of these:

| no scene | why |
| --- | --- |
| `paused_node_undoes_deactivation`, on both | The emulated node took no request for 30 s. We suppose that it was starved, and did not trace it. |
| `expired_grant_outlives_leader`, on the first | Its grant was not in place in time. It passed on the second. |
| `torn_append_discards_the_log`, on the second | It could not hold up a static program's syncs. It passed on the first. |

## Adapted scenes

No script's limit or verdict was changed.

| scripts | what changed | why |
| --- | --- | --- |
| the 8 of an undo | The operator finds the mistake in `inforce audit`, and runs `restore --replay --without POSITION`. He has no file to apply. | [An undo is a skip](../an-undo-is-a-skip.md). All 8 then reach the release, and the mistake is gone. They also pass the old way, by a refusal of `apply` or `release`. |
| `undo_keeps_grant_of_suspended`, `left_out_stops_at_gap` | He runs `strike-off unknown-servers` after the restore. In the first he suspends her under her new name, since the restore has replayed the rename. | Until then a removal exits with 3. |
| `verify_misses_removed_segment` | The nodes have `--max-version 12`, and the script unpacks the snapshot before it edits that. | It could not find the list of segments since snapshots are compressed. So it has not tried a snapshot in layers. |
| `large_state_outgrows_its_replay` | The nodes are killed 60 s into the import, while a snapshot is being written. | It waited for a whole snapshot to be 80% written, and a snapshot is now [a delta](../base-and-deltas.md). |
| the same | The server has 150 s for its first load, and not 20. | That is before the scene. Loading 3.5 GB on one shared core missed the 20 s once, and then took 18.6 s. We did not time 0.3 there. |

With 3.5 GB of state, the server refused for 19.7 s after the kill during the import, and for 18.7 s after a kill in a calm. The script allows 5 s between them.

## Why `large_requests_starve_servers` fails on a busy machine

It puts 3 nodes and 4 agents on 4 cores, and sends 10 requests of 250,000 tuples over 6 connections. Here it passed, with none of 20,580 checks refused. So we put 12 busy loops on the same 4 cores.

| the agents' priority | checks refused | the longest lock-out |
| --- | --- | --- |
| the usual one | 1,522 of 31,087, as `catching_up`, for up to 11.7 s on end | 1.9 s |
| the same, with each member's position sampled | 23, and then 2 requests were still `overloaded` after 90 s | |
| the same | no result: 1 request was still `overloaded` after 90 s | |
| the nodes', which is 10 steps higher | 0 of 38,970 | 1.0 s |
| the usual one, with the whole scene at nice 10, beside some compilers | 11,879 of 15,542, for up to 40.6 s on end | 2.0 s |
| the nodes', likewise | 0 of 18,141 | 3.4 s |

**The agents are starved of CPU, by the nodes.** A node raises its priority where it may, as it may under root, so each of its threads weighs 9 times an agent's.
The samples show all three nodes at one position throughout. While a request's pieces flow, each agent gets about an eighth of a core, and falls behind. It needs about 0.5 s of CPU time for a request.
The leader [waits for most servers for at most 2 s](../bugs/imports_outrun_slow_links.md) of a request's turn, and then goes at the log's pace. An agent that is then over 1 s behind refuses, as [the manual says](../../docs/not-promised.md) of a starved server.
In the worst run, the kernel shows that a thread of each agent waited 49 to 55 s for a core, in a flood of 96 s. At the nodes' priority it waited 12 to 13 s.

We changed nothing. To wait longer for the servers would break promise 5. To raise the agents' priority would take the CPU from the applications whose machines they share. So do not put nodes on the cores of busy servers.

## The leads that had no script

| lead | outcome |
| --- | --- |
| A snapshot is published before it is decoded. | [mended](../bugs/snapshot_is_published_before_it_is_read.md) |
| A revert that moves the guest's clock forward is missed. | [Mended for servers](../bugs/revert_that_moves_the_clock_is_missed.md). A node without vmclock takes it for a freeze. |
| A skip moves a request to its retry. | [Mended](../bugs/skip_moves_a_request_to_its_retry.md), except in entries that 0.3 has written. |
| A revoked relay forges permissions for a server that reaches only it. | **It still can.** The command [names that server and exits with 3](../bugs/revocation_is_unheard.md). |
| A token that is bound to a key, or signed with a key for encryption, signs in. | [mended](../bugs/bound_token_and_encryption_key_sign_in.md) |
| A provider's rename returned before its session was told. | [The promises allow it](../bugs/provider_waits_for_others_sessions.md) for a fenced server, and it now raises an alert. |
| Mismatches with [standards and files](../bugs/other_peoples_forms_are_misread.md), and with [Kubernetes and Envoy](../bugs/deployments_meet_real_software.md) | mended |
| A term's result is not synced before openraft is answered. | It is deliberate, and `Disk::vote` says why. |
| `ptp_kvm` holds one lock for a whole guest, so its checks take turns. | Nobody has measured it. |

This table comes from reading those pages. We ran no new scene for it.

## The packages, and a fresh clone

`cargo xtask dist` built the packages of `1598ff51`. We installed each as [the manual](../../docs/install.md) says, outside the checkout and with no Rust on the path, and ran `inforce up` from the archive.
The command line and a small new program in each of Python, Node, Go, Java and C then granted, checked, revoked and checked. All 6 got an allow and then a deny.

The C program did not start at first, since the manual did not say how it finds the shared library. It now does. The Debian package was only unpacked, and holds the same program. The image was not run. CI installs both.

In a fresh clone of `c1a7f941`, with nothing built, we built the release and ran `cargo run --release -- up`. Every command of the README's tour printed what the README shows. The cluster resumed after Ctrl-C, and `--demo` started.

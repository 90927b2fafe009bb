# The fixes of 0.5: a second reading

A second reader, who wrote none of these changes, read every changed test, stage and promise from `99dc770c` to `9fc8c857`, and compared the names of all tests in 0.4 and now. Nothing was built or run for this, so each verdict comes from the text.

## The two commands

Together they have every stage, test and lint of 0.4, but for the tests that are named below. No flag, seed, duration or limit of a stage has changed, except that the upgrade starts from 0.4.

| what | change | verdict |
| --- | --- | --- |
| The repeats with fixed leases | Those of the cluster tests and the SDKs are in the wide run. They now take in every cluster test, and not only those that say that the lease matters. | Stricter. |
| 8 of the 17 stages of `verify` | They are in the wide run. | Unchanged. CI keeps sites, no clock, witnesses, holds, restores, scopes, absences and the upgrade. |
| Nodes' faults in CI | `verify-sites` and `verify-no-clock` deal them for 220 s each. | **Thin.** Every kind takes 390 s, and no stage of CI deals them to a plain fleet with clocks and no sites. `verify-adaptive` would, in 4 minutes. Nor has any stage of `verify` in CI a fixed lease or private caches. |
| The packages' `inforce` | It is built with the everyday profile, and the SDKs' libraries without LTO. | **Looser.** Neither command runs a release build of `inforce`, and nothing tests what `cargo xtask dist` makes. To be as strict, run the three stages that install packages on those files before a release. |
| The last release, and `inforce-lab` | They are built with the features of the whole workspace's tests. | Nearly as strict. Our own features only add code, but the old binary is not quite the one that was shipped. |
| Weights | Cluster tests run twice as densely, and most stages of `verify` have 5 cores and not 6 or 7. Tests that only compute run in idle time. | Harder, or the same. None of those that run in idle time has a deadline, but for the 30 minutes that end a hang. |
| `docs` | Its examples are the stage `docs-examples`. | As strict. |
| `sync` | It has PostgreSQL 18 too. | Stricter. |

The new code has two mistakes:

- `.ci/run` no longer ends in `exec`, and `timeout` has a process group of its own. So a signal to the script, or Ctrl-C, leaves the run going and frees the cache's lock.
- A second `--wide --pack --built` copies each test program onto itself, which empties it. The first has put the copies' paths into the list.

## Looser

| test | change | what would be as strict |
| --- | --- | --- |
| `every_confirmed_commit_is_in_force_through_faults` | The clerk with `local` is now excused after a crash too, where its wait had to succeed and its rows were checked. The clerk with `off` now flushes, so no commit is unflushed. The list says neither. | The 409 is right. After it, do as the manual says: read the rows in a new transaction, wait for that, and check them. Add a clerk that commits with `off` and waits for `LSN@START`. |
| `holds_need_no_record_until_the_cluster_has_the_version_for_it`, `an_excuse_before_the_version_has_risen_…` | They are deleted, and their branches stay. | Unit tests of both branches at version 12, or no such branches. |
| `a_check_shares_no_proof_once_the_lease_behind_the_deadline_has_ended` | Nothing shows any more that a region without a warrant shares no proof, though `has_lease` still has that case. | Keep that assertion, on a region that has had no warrant. |
| `a_refused_tuple_does_not_keep_its_old_expiry` | It waits for a metric between the wait and the look at the tuples, which gives the feed more time. | Look at the tuples first. |
| `a_check_waits_for_a_restarted_agent_to_call_the_roll_of_a_silent_spare`, which stands for half of `nobody_waits_for_a_spare_…` | The old half demanded the bug. But the new test restarts until one check is answered, so it passes if most are refused. | A test on the simulated clock, in which the first check is answered once the 3 s are over. |
| `a_region_appears_only_when_installed_and_only_to_its_group` | It rightly demands one name, but starts from an empty directory. **Nothing removes the `cache.v2` of an agent of 0.4**, which keeps its last region in memory until a reboot. | Put that name there first. |

## Rightly replaced, since they demanded a bug or what has gone

| test | why |
| --- | --- |
| `the_holds_of_a_broken_stream_count_…`, `a_killed_server_is_missing_until_…`, `a_session_without_a_stream_ends_…` | Each demanded that a session be forgotten with no evidence. The new ones demand that it counts, and the first no longer tries again. |
| `an_agent_that_has_stopped_is_unheard_only_if_…` | A closed connection was no dead application. Its assertions stand. |
| `an_lsn_may_name_its_server`, `test_a_wait_for_a_commit_ends_…`, and the waits that now name a server | A wait that named none could confirm a lost commit. The new forms have more cases. |
| `a_bad_row_is_named_…`, `what_the_stream_does_not_tell_…`, `a_restored_cluster_is_brought_up_…` | Each expected a success that claimed too much. They now demand the failure, and then all that they did before. |
| `a_name_that_is_used_again_…`, `a_lockout_counts_beside_other_changes_…` | Each expects one demand fewer. In the first she is shown to be locked out already. In the second she has only what root gave her. Its file now sends each change by itself, and not the one request that the list speaks of. |
| `status_and_doctor_name_a_server_whose_region_…`, and the halves for version 12 of the tests of SCIM's filters, the cadence and the saved ranges | Their code has gone with the programs of 0.3. The old file is still read, and so is that of 0.4. |
| `one_checkpoint_is_due_when_…` | Its special case has gone, and a test on real processes demands more. |

## As strict, or stricter

| test | why |
| --- | --- |
| The two waits across a failover | Every form must fail. They have taken in two expected failures. |
| `a_tuple_that_grants_and_denies_takes_a_new_expiry_…` | It was expected to fail, and must now pass. |
| The other tests that moved from `lifted.rs` | They have the same cases, on the real state machine. |
| `very_many_sessions_…`, `a_providers_request_in_a_left_out_file_…`, `a_request_under_an_older_claim_…` | They demand more. |
| `a_session_is_told_of_again_…`, `requests_that_were_left_out_…`, those of `left_out.rs` | They demand the same, by other calls. |
| Not listed before: `assert_recorded_answers` and `record.sh` | They have sources too. The older fixtures are untouched. |
| Not listed before: `verify-upgrade`, and the guard's test of an upgrade | They start from 0.4, with the same flags and assertions. |
| Not listed before: the benchmark's sender | It goes on if a body cannot be sent, but must still get a reply. |
| Not listed before: the golden files | They only gain lines. |
| Not listed before: the tests of the schedule and the weights, of `feeds.rs` and of a lone node's bad base, the SDKs' drivers, `commits.py`, and the example's stand-in for the feed | They follow new units, fields or arguments. |

## Promises

`SECURITY.md` and the guarantees are unchanged. The pages on waits, releases, sessions and the roll call promise more than they did. These promise less:

| page | change | verdict |
| --- | --- | --- |
| The guard | An application that reads part of a body must heed `Connection: close`. | An open bug, with a test that is expected to fail. The README's known issues must have it. |
| Holds | A new agent with the same `--data` no longer always clears a missing server, and a server takes no hold beside 300,000 unconfirmed sessions. | Narrower, and right: the old promise was the bug. The renamed server that stays missing belongs in the known issues too. |
| H7 | Every start calls the roll, which can delay checks by 3 s. | Narrower, and right. |
| Certificates, and the security gaps | A shared name can hide a server that has long been silent. A relay that restarts forgets revocations until it has the state. | Both were so in 0.4, and are only now admitted. **They are open**, and have no test that is expected to fail. |
| Sync | A transaction also applies in parts if the nodes refuse more than a few rows. A commit that opts in gets no verdict. Release 14 gives no sign of a crash to a wait for an LSN. | Only now admitted. The parts are in a safe order, and the other two have a safe form. |
| Disks | A lone node needs a restore for damage since its last check, and not only just before a crash. | More exact. It checks more files than it did. |
| The runbook | `status` no longer names older SDKs. | Narrower. An SDK of 0.4 sends a confirmation only once, and nothing shows where one is in use. |

## Mutants

Each of the 431 edits of the 412 mutants matches exactly once, as did the 429 of 0.4. None needed mending. None was run.

## What was done about it

- After a 409, the clerks of `every_confirmed_commit_is_in_force_through_faults` now wait again, and their rows are checked. No clerk leaves a commit unflushed.
- `a_refused_tuple_does_not_keep_its_old_expiry` looks at the tuples first, and a region without a warrant has its assertion again.
- The script of CI and a second packing are mended.
- The second name of 0.4's last region does stay, but its memory does not: a region's pages are given back when it is closed, whatever names it has.
- The other rows stand.

A third reader judged these and [the second fixes of bodies and loader criteria](bodies-and-criteria.md). All are as strict or stricter but `a_body_that_only_speaks_of_requests_passes`, which is new in this release. It no longer demands that a body passes byte by byte, so a harmless note can get a 400 by where its packets end.

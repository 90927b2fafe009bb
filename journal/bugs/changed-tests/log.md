# Existing tests that changed with the fixes to backups, the trail and the clocks

A second reader compared each with its earlier form.

| test | change | verdict |
| --- | --- | --- |
| `archives::a_restore_that_replays_nothing_uses_up_the_seal_too` and `a_seal_beside_an_empty_archive_is_used_up_too`, and the second one's mutant | They became `every_restore_from_a_seal_is_held`. | Needed, and stricter: the first restore must be held too. The marker files that they tested are gone. |
| `archives::a_sealed_cluster_is_replayed_whole_…` | It expects a hold, releases it, and ends with a restore that fails. | Needed. It still demands that the revoked grant is never allowed. |
| `wait_until_held` | It demands that `status` says "held" and that checks are refused, and no longer the reason `held`. | Needed, since a held cluster feeds no server. A server that is merely slow refuses too, but `holds::` shows that none is fed. |
| the tests of `inforce-archive` | They sign their batches. | As strict. The torn record is still cut at every byte. |
| the tests of the ledger's `clock.rs`, and `an_id_lasts_an_hour_…` | They tick a monotonic clock. | Needed. The two about a wall clock's jumps became those about a pause and a change of leader, and `a_wall_clock_that_flickers_or_races_ages_no_id` covers wall clocks. |
| the ledger's tests that call `refuse` | The call lost an argument. | No change in what they demand. |
| `releases::` | It passes `--signed-by`. | Needed, since the recorded backup is of another authority. |
| `holds::a_held_cluster_…` and `disks::histories::a_forced_excuse_…` | The second reader added demands about watches. | Nothing was removed. |

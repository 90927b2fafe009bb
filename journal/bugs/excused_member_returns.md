# An excused member that came back undid later changes

State: mended.

**How it showed.** The cluster went on in a lower term than the absent disk had. At the next start of all 3, that disk had the highest log, and a revocation was undone.

**Cause.** An excused repair took its term from the remaining nodes.

**Fix.** A forced excuse founds a new history (D4, D8), which the returning member copies. Any other excuse raises the term to the time in milliseconds, [whatever one clock says](excuse_after_wrong_clock.md).

**Test.** `histories::a_member_that_was_excused_by_force_undoes_nothing_when_it_returns` and `histories::nor_does_one_…` in `inforce-log`.

**Cost.** A forced excuse stops any voter that is still running, and makes every server load the state again. A member that returns without a reboot may exit once before it repairs its disk.

**Review.** A second reader brought the member back beside a disk from before the excuse, which undid later changes: see [that bug](old_disk_undoes_forced_excuse.md). By reading, an unforced excuse beside an old disk can still lose what only the dead node held. Nothing that remains shows that loss, so it is among [the limits](../../docs/limits.md#failures).

`a_node_that_runs_without_a_leader_goes_on_after_an_excuse` holds that an excuse without `--force` leaves a running node alone. It failed 3 times of 3 when such an excuse was made to restart that node.

# An undo could not be released until those who had been let back in were locked out again

State: mended.

**How it showed.** An independent tester of the operator's tools followed the runbook's undo. After the mistake one nurse had been offboarded and given a new ward, and another suspended and resumed. `release` demanded both lock-outs again, which deleted the new grant.

**Cause.** The release took a request of nothing but lock-outs for [one of the hold's own](undo_overrides_lockouts_of_the_hold.md). That guess failed for every repeated lock-out, once `apply` sent [each request by itself](undo_merges_requests.md).

**Fix.** Nothing is guessed. `restore` ends each request with `{"request":"end","left_out":true}`, and `apply` gives such a request an id that starts with `left-out-`. The release takes only root's requests with such ids for repeats.

A first attempt kept a fingerprint of each left-out request in the state. But a request from which the operator has deleted a line no longer fits its fingerprint, and a new lock-out can fit that of the mistake.

**Test.** `a_file_may_end_its_own_lockouts_and_the_provider_its_own` in the crate `node`, and the cluster's `lockouts_of_a_hold_outlast_repeated_renames_and_another_restore`.

**Cost.** A lock-out that is repeated without the file counts as new.

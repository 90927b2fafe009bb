# A restart replayed short but costly entries without bound

State: mended earlier.

**How it showed.** In `restart_replays_refusals`, 25 s of refused `set_parent` requests made a server refuse for 20 s after its node's restart. In `restart_replays_renames`, 20 s of SCIM renames made that 27 s.

**Cause.** A snapshot was due after so many entries or bytes, whatever they had cost to apply.

**Fix.** A node also takes a snapshot once heavy entries have taken between 0.3 and 1 s of CPU time. The servers now refuse for 1.0 and 1.3 s.

**Test.** The log's `a_few_short_commands_that_are_slow_to_apply_cause_one_snapshot`.

**Cost.** There are more snapshots under heavy requests. The bound has not been measured at 60 million grants.

**Review.** A second reader saw the test fail without the snapshot for heavy entries. Both cases passed in [a later run of all the cases](../runs/promise-checks.md).

# A model's rollback waited for large requests of plain grants

State: open, in part.

**How it showed.** An independent tester of the core had two clients send 250,000 plain grants or revocations at a time. On shared cores, the rollback of a model that they never touched took up to 2.6 s.

**Cause.** Labels count a stage's tuples only once it has been swept. So every change to a store's models or binding waited for that sweep, although the stage had no tuples. Its next attempt could meet the next stage's sweep.

**Fix.** From the third edition on, such a change waits only while the sweep has tuples left.

**Test.** The state's `a_model_waits_for_a_stages_sweep_only_if_that_has_tuples`.

**What remains.** It still waits for the tuples of any store, and those include the memberships that a binding copies.

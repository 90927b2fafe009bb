# A model's rollback waited for large requests of plain grants

State: open, in part.

**How it showed.** An independent tester of the core had two clients send 250,000 plain grants or revocations at a time. On shared cores, the rollback of a model that they never touched took up to 2.6 s.

**Cause.** Labels count a stage's tuples only once it has been swept. So every change to a store's models or binding waited for that sweep, although the stage had no tuples. Its next attempt could meet the next stage's sweep.

**Fix.** From the third edition on, such a change waits only while the sweep has tuples left that its store reads. The stage counts its steps by label. Those counts follow from the steps, so no snapshot changed.

**Tests.** The state's `a_model_waits_for_a_stages_sweep_only_if_that_has_tuples` and `a_store_changes_during_the_sweep_of_anothers_tuples_just_as_it_would_after_that`.

**What remains.** It still waits for its own store's tuples, which include the memberships that a binding copies: `known_issue_a_model_waits_for_the_sweep_of_tuples_that_its_store_reads`. A change of model drops the labels that count no tuple, and takes their mirrors for complete, so without the wait it could lose a block.
A store that has conditions also waits for any store's contexts, since their edges name no label.

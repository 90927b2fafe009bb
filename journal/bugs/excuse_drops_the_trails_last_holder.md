# An excuse dropped the leaving node that had the only copy of the audit trail

State: mended.

**How it showed.** An independent tester of the operator's tools excused a dead node while `roster replace` was waiting for the new nodes to fetch the trail. Afterwards nobody fetched from the leaving node, and the repeated command called it no member.

**Cause.** A new history has only the voters, and segments were fetched only from members.

**Fix.** The state remembers the learners that an excuse or a skip has dropped, until a later removal shows that a majority has the trail. Nodes fetch from those too, and a repeated `roster replace` or `roster remove` waits for that. The latter used to call the node no member without asking. Keeping them as members would have had every cache dial a node of the old history.

**Test.** The state's `a_learner_is_remembered_if_the_same_voters_go_on_without_it`, and the node's `the_removal_of_a_node_that_an_excuse_has_dropped_still_waits_for_the_trail`. The cluster's `the_nodes_judge_a_removal_that_is_run_again` shows that the command asks them.

**Cost.** A snapshot has one more field. If segments are missing and such a node is gone, the next removal needs `--force`. `roster remove` of a former member succeeds, where it used to exit with 1.

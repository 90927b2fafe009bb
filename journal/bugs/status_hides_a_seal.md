# `status` and `doctor` showed neither a seal nor an abandoned change of the roster

State: mended.

**How it showed.** Independent testers left both as leads. A sealed cluster, which refuses every revocation, looked healthy. And a `roster` command that is given up leaves a member that does not vote, and is not ready, while `doctor` counted it as serving.

**Cause.** The status had no word for a seal, and only the role `learner` for the other.

**Fix.** Both commands say so, and `status` says what to do. Such a member is rightly unready, since it takes no change. Finishing or undoing the change without the operator would be a guess.

**Test.** The cluster's `status_and_doctor_say_that_only_a_restore_lets_a_sealed_cluster_change` and `a_new_node_counts_only_once_every_cache_holds_its_leases`.

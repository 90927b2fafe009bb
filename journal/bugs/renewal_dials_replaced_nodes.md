# Agents could not renew their certificates once their seeds had been replaced

State: mended.

**How it showed.** An independent tester of the operator's tools replaced the three nodes one by one. A running agent followed the new ones, but its certificate expired, and after the next restart of the nodes it refused every check.

**Cause.** Renewals dialled only the nodes that the flags had named at the start.

**Fix.** Each renewal asks the nodes that the cache knows of, which are the log's members and its other seeds.

**Test.** The cluster's `a_server_renews_at_the_nodes_that_the_log_names_once_its_seeds_have_gone`.

**Cost.** None.

# The runbook's way to undo a mistake left a dismissed administrator appointed

State: mended.

**How it showed.** [The procedure](../../docs/runbook.md#to-undo-a-mistake) was followed to the letter on real processes. An administrator who had been dismissed after the mistake had her rights again after the release.
Its first command also lacked `--replay`, and the provider's newer users were gone. `apply` refused a file that had a change to a store, or that wrote a tuple and then deleted it with `strict`.

**Cause.** The file of `--left-out` has only what `apply` can send. `restore` lists the other requests, such as dismissals, but no step said to repeat them. The procedure has no block of commands, so the test of the runbook did not run it.

**Fix.** The procedure now has the flag, a step for those requests, and one for the provider. It says what to do if `apply` refuses the file.
It was followed again with 3 nodes, after a dismissal, a revoked token, deactivations and deletions of users who were administrators, and a new store with a model and tuples. Only the mistake was undone, in the checks, the administrators' rights and the tuples.

[Moving a cluster](../../docs/backups.md#moving-a-cluster) failed without an archive, and now says to leave out `--replay` then. It was followed again both ways.

**Test.** `archives::undoing_a_mistake_as_the_runbook_says_leaves_an_administrator_dismissed`, in the cluster tests, restores with the runbook's own flags, and repeats the dismissal that `restore` lists. That the runbook has this step is checked only by its words. The test failed on the old procedure, which lacks them.

**Review.** A second reader found no race in the test, by reading. It passed 6 runs of 6, with 3 clusters on one core, and 4 of those runs had fixed leases.

# A restore reported success while only one node had loaded

State: mended.

**How it showed.** It was found in the review of [another fix](power_cut_amid_large_requests.md), which caused it. With 2 of 3 nodes still loading the backup, `restore` succeeded. No write could be in force yet, and those nodes could still have failed to load.

**Cause.** The command took a leader as proof that a majority had loaded. That ceased to be so when nodes began to vote while they load.

**Fix.** `restore` and `init` also wait until a majority of the nodes have loaded and know of the leader.

**Test.** The log's `a_restore_does_not_return_before_a_majority_has_loaded`.

**Review.** By reading, the wait has the same deadline as before, and ends whenever a write could be in force. The three `loading::` tests passed 88 runs of 88 on a crowded machine.

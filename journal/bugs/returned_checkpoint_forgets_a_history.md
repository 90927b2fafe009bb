# A checkpoint whose removal a crash had undone took a server back to the history that it had left

State: mended.

**How it showed.** It was found by reading, and shown by putting a checkpoint back. A server that had heard the new nodes restarted, and then followed old ones.

**Cause.** A cache that leaves a history writes down what it knows, and then removes its checkpoint. A kill between the two leaves both files, and so can a power cut, since the removal is not synced. The next start loaded the checkpoint regardless.

**Fix.** A checkpoint is loaded only if the histories that the disk names would admit a snapshot with its head.

**Test.** The cluster test `of_two_histories_a_server_follows_neither_until_an_amendment_says_which` puts a checkpoint back before the restart.

**Cost.** None.

**Review.** By reading, a checkpoint is now judged by the same rule as a snapshot, and a disk that names no histories still admits any checkpoint. Nothing was found.

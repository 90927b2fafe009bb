# ReadChanges went on from a token of a lost history

State: mended.

**How it showed.** A client read the changes of a store, and the cluster was then restored from an earlier backup. Once the new log had passed the token's position, the token was accepted. The client kept a tuple that the restore had lost, and would have missed any deletion at a position below its token's.

**Cause.** The token held a position and no origin. It was refused only while it lay beyond the end of the log. [The fix for watches](watch_goes_on_after_restore.md) had passed it by.

**Fix.** The token names its origin, and any other is refused as `invalid_continuation_token`.

**Test.** The cluster test `openfga::a_token_for_changes_from_before_a_restore_is_refused_however_far_the_log_has_come`.

**Cost.** The token is 17 characters longer. After a restore, a skip or a forced excuse, a client must read the store again.

**Review.** By reading only, a second reader found nothing. A node has one origin for as long as it runs, and reads it here after it has caught up. A filter that holds a hyphen cannot be confused with the origin, whose length is fixed.

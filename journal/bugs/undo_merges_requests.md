# Undoing a mistake merges the later requests, which can change what they do

State: open.

**How it showed.** An independent tester of the operator's tools followed the runbook's undo at `3a806dc3`. Three later requests had offboarded a blocked group, put somebody in it, and taken her out. Once the file was applied, she was denied a chart that she had been able to read.
Under random load the whole file was refused in 4 runs of 4, for reasons that the runbook does not cover.

**Cause.** `--left-out` does not mark where a request ends. Within one request, a `leave` after a `revoke_all` leaves a tombstone.

**Fix.** None was tried. The file could mark each end, for `apply` to obey. In the first case, applying each line by itself gave the right answer.

**Test.** There is none.

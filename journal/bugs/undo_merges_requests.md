# Undoing a mistake merged the later requests

State: mended.

**How it showed.** An independent tester of the operator's tools offboarded a blocked group, put Ana in it, and took her out again. After `restore --until --left-out` and the runbook's `apply`, she had a tombstone in that group, and was denied a chart. Under random load the file was refused in 4 runs of 4.

**Cause.** The file had one change to a line, and `apply` sent them all as one request. Some changes mean something else beside others: a `leave` after a `revoke_all` leaves a tombstone.

**Fix.** The file has [a line](undo_offboards_again.md) after each request, and `apply` sends those in turn. It reads the whole file first, and if a request fails, says which lines are in force. Sending each line by itself would have been wrong too, since it would lose that tombstone where one request had made it.

**Test.** The cluster tests `undoing::`.

**Cost.** The file takes one write for each request, and can stop halfway, while the cluster is still held. A file of several requests takes neither `--id` nor `--dry-run`. A program that reads the file must pass over the new lines.

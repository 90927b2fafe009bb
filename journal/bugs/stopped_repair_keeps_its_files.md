# A log that was stopped during its repair could keep its files locked

State: mended.

**How it showed.** In two tests of the log, `skip` stops a wiped node, which is started again at once in the same process. Under load they failed in 5 runs of 3,268. The new run stopped, and said that its log's directory was locked by another process.

**Cause.** A log that stops closes its current disk. A repair can hold two more: the copy that it is making, and the new log that it is just opening. Those were dropped unclosed, so their threads went on for a moment after the data directory had been unlocked.
A node's process ends when its log stops, and that frees the files. So this was seen only within one process, where it could fail any test that restarts a node during a repair.

**Fix.** A disk that is dropped is closed first.

**Test.** The log's `a_disk_that_is_dropped_has_let_go_of_its_files` keeps the thread busy, and fails without the fix with the same message. The two tests that showed it have since passed over 2,600 runs under load.

**Cost.** A log that is stopped during a repair waits for its copy's queued writes, as it already did for those of its own disk.

**Review.** By reading, the drop does block the log's own thread until the disk has written its queue. A running node never drops its current disk, so no hand-over waits for it. A stop is announced before the drop, and the process waits 500 ms at most for its log.
Nothing that the disk's thread holds owns the disk, so it cannot wait for itself. If a repair fails while its copy's disk also hangs, the node exits only when that hang ends. It neither votes nor serves meanwhile.

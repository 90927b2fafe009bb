# An agent that started on a hung disk never answered

State: mended.

**How it showed.** It was found by reading, and shown with a named pipe in the checkpoint's place. An agent that started, or that made a deleted region again, waited for the disk without end.

**Cause.** It locked the directory and looked for the checkpoint on its own thread, and read the checkpoint with no limit on the time.

**Fix.** Threads that can be left behind do all of that. If the disk brings nothing for 10 s, the agent loads the state from a node.

**Test.** `a_checkpoint_on_a_hung_disk_holds_up_no_load` and `work_that_hangs_is_left_behind`, in `cache`.

**Cost.** A checkpoint is read through a second thread and 1 MiB of buffers. An agent that could not lock its directory in 10 s writes no checkpoint until its next start.

**Review.** By reading, a read that times out or ends early fails the load, so no part of a checkpoint is used. Nothing was found.

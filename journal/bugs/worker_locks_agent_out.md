# A worker could lock the region's file, so that its agent could not restart

State: mended.

**How it showed.** A process that could only read the region waited for `flock`. At its next start the agent took that for a live writer and ended, and the server refused every check.

**Cause.** Whoever can open a file can take an exclusive `flock` on it.

**Fix.** The writer holds a write lock on its open file (`F_OFD_SETLK`), which takes a descriptor that may write. Others ask whether a read lock would be granted, which no lock of a worker's prevents.

**Test.** `no_lock_that_a_worker_can_take_keeps_the_next_writer_out`, in the index's `lifecycle.rs`.

**Cost.** The index has one more `unsafe` call.

**Review.** By reading, a worker's descriptor can take no lock that the probe sees. Nothing was found.

# A standard error that nobody read kept a decision log from ever writing again

State: mended.

**How it showed.** It was found by reading. When the decision log's disk failed, its thread said so on standard error. With that pipe full, the log wrote nothing even after the disk was back, and a flush at the exit hung. No check waited.

**Cause.** The thread wrote its complaint itself, under the writer's lock.

**Fix.** A thread of its own writes the complaint, and is waited for for 500 ms at most. There is never more than one.

**Test.** `a_complaint_that_is_stuck_holds_up_nothing_and_is_not_joined_by_more`, in `decisions/src/sink.rs`.

**Cost.** None.

**Review.** By reading, the writer waits for 500 ms at most, and the test forces its order. Nothing was found.

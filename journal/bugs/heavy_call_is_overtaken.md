# A long call was refused as overtaken during a sweep

State: mended.

**How it showed.** While 1.5 million grants were swept, 8 of about 60 calls of 80 ms were refused as `overtaken`.

**Cause.** The garbage of a large batch was freed by the very next batch, on the assumption that large batches are slow.

**Fix.** A cache leaves garbage alone for 1 s, as long as all of it is under 8 MiB and a sixteenth of the state. Nodes have no such readers, and are unchanged.

**Test.** `large_batches_leave_young_garbage_alone_within_a_bound`, in the index's `memory.rs`.
`a_loaded_state_keeps_what_a_heavy_call_may_still_be_reading`, in `cache/src/state.rs`, shows that a cache asks for that time.

**Cost.** A region can be larger by that much. A call is still refused if more than that is replaced during each of its 8 attempts.

**Review.** By reading, the change only delays the reuse of memory, within a bound, and so cannot change an answer. Nothing was found.

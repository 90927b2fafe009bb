# An agent refused for up to a minute after its shared memory had been freed

State: mended.

**How it showed.** Another program filled `/dev/shm` for a while. The server refused for 30 s more after that program's file was deleted.

**Cause.** The agent slept between its tries, for a time that grew to 60 s.

**Fix.** It looks at the file system twice a second, and tries as soon as the free space has risen to what it needed. If there was enough all along, something else is short, and it keeps to its pauses, since each try is a download.

**Test.** `room_that_is_made_ends_the_pause_and_nothing_else_does`, in `cache/src/supervisor.rs`.
`room_is_that_of_the_file_system_on_which_the_region_is_to_be`, beside it, covers the reading of the free space, and `the_supervisor_watches_the_file_system_of_its_region_while_it_waits` that the two are joined.

**Cost.** None.

**Review.** By reading, the pause ends early only when the room rises from too little to enough, so a fleet does not download in a loop. Nothing was found.

# A hung disk under the checkpoint made an agent refuse

State: mended.

**How it showed.** With the disk hung, a state of 2 MB grew its region to all 32 MB of shared memory. The cache's thread then hung too, and the server refused until the disk was back.

**Cause.** The thread that wrote the checkpoint held a pin while it waited for the disk. Out of room, the cache then deleted the checkpoint on its own thread.

**Fix.** One thread holds the pin and another writes the file. The first gives up once the disk has kept it waiting while the pin came to hold a quarter of the state, or 4 MiB if that is more. The checkpoint is deleted on a spare thread.

**Test.** `a_hung_disk_neither_fills_the_region_nor_holds_up_a_reload`, in `cache/src/checkpoint.rs`.

**Cost.** A checkpoint takes a second thread and 1 MiB of buffers. Under an import a slow disk may finish none, and a restart then replays more.

**Review.** By reading, a checkpoint that is given up never replaces a whole one, and a deletion never overtakes a write. [A start on a hung disk](hung_disk_stops_a_start.md) still waited for ever, and is mended.

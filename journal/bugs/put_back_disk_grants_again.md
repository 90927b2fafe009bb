# A disk that is put back can undo a revocation

State: open for a revocation by a migration, and mended for a lost slot.

**How it showed.** An independent tester of the feed put back a snapshot of PostgreSQL's disk, and wrote to other tables until the log had passed the mark. A confirmed revocation was undone, and waits succeeded. That happened if the slot had outgrown `max_slot_wal_keep_size` meanwhile, or if the revocation had replaced a table or detached a partition.

**Cause.** Such a server is known by its lack of a slot, or by a stream that lacks the mark's witness. A lost slot counted as a slot, and its replacement began after the witness. A migration is no commit in the stream, so the witness stays one that the snapshot has too.

**Fix.** A lost slot counts as none. For migrations there is none yet: a run that finds a difference needs a witness of its own, such as a logical message that it reads back from the stream.

**Test.** `a_disk_that_is_put_back_gives_nothing_once_its_slot_is_lost`, and `known_issue_a_disk_that_is_put_back_undoes_a_revocation_that_no_stream_had`.

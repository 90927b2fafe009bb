# A snapshot that could not be decoded replaced a follower's good one

State: mended.

**How it showed.** By reading openraft's contract, which wants a snapshot's contents checked before it replaces the old one. A test then sent a follower a snapshot whose checksum was right and whose state was junk. The install failed, and the junk was on the disk. Such a node could not start again, even once the leader had written a sound snapshot.

**Cause.** `Applier::install` renamed the file into place, and then had the machine read it. The checksum only shows that the bytes are those which the leader wrote.

**Fix.** The machine reads it first. For that moment the node's state is ahead of its disk. That is harmless: the state is committed, openraft purges no entry until the install has returned, and the leader is told only after the sync (D5). A crash in between leaves the old snapshot and the old log.

**Test.** `engine::tests::a_snapshot_that_cannot_be_decoded_does_not_replace_a_good_one`, in `inforce-log`.

**What is unchanged.** A repair (D2) also takes a peer's snapshot on its checksum. It replaces a log that it has already found wanting, and no running node's state. Decoding there would load the state twice at every such start, and would let the machine see a history that the node may not join. Treating an undecodable snapshot as damage at the next start was rejected too, since a newer release's snapshot looks the same to an older program.

# A removal or a block of a name that was nobody's was verified

State: mended.

**How it showed.** Independent testing of a1a4c50e got `verified`, while the person kept her access, by dropping a domain, an accent or a type, by swapping two digits, and by blocking a renamed user's old name. An independent tester of clients got it by blocking a group in another case.

**Cause.** Such a change was verified unless a search guessed what had been meant. A name ends with its last fact, so nothing else told a mistake from a repeat.

**Fix.** Something must show that the name is somebody's: a fact other than a denial, the directory, or the ledger's new memory of the names of removed facts. The other names of a removal that removed nothing must be known too.

That memory shifted a test's flipped bits, which then turned a region's format 3 into 2, unnoticed by that reader. The format is now 4.

**Test.** `a_name_that_has_lost_everything_is_still_somebody_after_a_restart_and_a_mistake_is_not` and those after it, in the ledger's `blind_spots.rs`. The oracle demands that no removal from a stranger is verified, and that a repeat raises no such alarm.

**Cost.** Up to about 500,000 hashes in each node and snapshot, and hashing the names of each removed fact. A block of somebody who has only what `user:*` or rows give is unverified, unless the provider has her. So is the repeat of a removal from before the upgrade, if that ended a name.

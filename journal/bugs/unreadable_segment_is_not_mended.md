# An audit segment on a bad sector was never fetched again

State: mended.

**How it showed.** Reading one segment gave EIO. The node did not count it as missing, and `audit verify` said for ever that it was being fetched.

**Cause.** Only a file that could be read, and was wrong, was quarantined.

**Fix.** EIO, and the errors by which file systems report a bad checksum, quarantine the file too. Errors that say nothing about the file, such as a lack of descriptors, do not. The scrub now warns of what it cannot read.

**Test.** `a_segment_on_a_bad_sector_counts_as_missing`, in `inforce-audit`.

**Review.** By reading only, a second reader found that searches, the scrub and backups all read through the check.

# A feed with an older file took a source over

State: mended.

**How it showed.** Two tables gave blocks, and a standby's file lacked one. It took over, removed that table's blocks, and answered waits. A file with another store left the first store's tuples in force, with nobody to follow them.

**Cause.** A feed compared only its relations with the source's, and the nodes took any claim.

**Fix.** A claim carries a digest of the store and the tables. The nodes refuse one that differs from the source's in its digest, its store or its relations, so two first claims cannot both stand either. A standby finds that out when it starts.
We weighed letting a file add tables. But an older file may have more tables too, and would bring their access back.

**Test.** `a_feed_with_another_file_does_not_take_over`, and `a_request_under_an_older_claim_or_cursor_changes_nothing` for the nodes.

**Cost.** Each change to the tables of a file needs `inforce source drop`. The digest leaves out the connection, which may rightly differ between feeds.

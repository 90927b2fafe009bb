# A rehearsal's disk on one voter replaced the real logs of parked or excused nodes

State: mended.

**How it showed.** One voter held the disk of a later cluster. Parked nodes took up its history by themselves, and `excuse --force` founded the new history from it, so the real logs were to be replaced. By reading, `skip` chose as the excuse did.

**Cause.** Each took the latest history for the right one.

**Fix.** A parked node follows only a later history of its own lineage (D8). Both commands refuse while the voters hold more than one lineage, and tell the operator to move the wrong data directory away.

**Test.** `witnesses::parked_nodes_do_not_take_a_rehearsal_for_a_skip` and `histories::neither_a_forced_excuse_nor_a_skip_chooses_between_two_clusters` in `inforce-log`.
The second also fails if only the skip's refusal is switched off.

**Cost.** The disk of an earlier trial must be moved away too before either command runs, since it looks the same.

**Review.** A second reader found nothing, by reading.

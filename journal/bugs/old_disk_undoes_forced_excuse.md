# One old disk and the excused member brought the old history back

State: mended.

**How it showed.** Nodes 1 and 2 went on after a forced excuse of node 3, and acknowledged changes. At a power cut node 2 got back a disk from before the excuse, and node 3 returned. Those two ran the old history, without the changes.

**Cause.** They were a majority of witnesses, and took node 1's later history for a stray rehearsal.

**Fix.** A skip and a forced excuse keep the upper half of a history's name, its lineage (D8). A node waits if a peer holds a later history of its lineage, and a majority may have gone over to that unseen. A rehearsal has another lineage, and holds up nobody.

**Test.** `histories::nor_does_it_beside_a_disk_that_has_gone_back_to_before_the_excuse` and `witnesses::a_history_that_a_majority_may_have_left_…` in `inforce-log`.

**Cost.** If a forced excuse is interrupted and the member then returns to rebooted nodes, they wait for an operator. No format changed.

**Review.** By reading, a second reader found no way for the old history to run again. A forced excuse that is interrupted had [a bug of its own](interrupted_excuse_leaves_a_stale_founder.md).

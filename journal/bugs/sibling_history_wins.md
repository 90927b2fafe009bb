# Of two histories that were founded from one, the one that was out of use could win

State: mended.

**How it showed.** The repair's simulation found it, at seed 17019. A forced excuse founded a history on 2 nodes of 3. One of them died, and the other's disk was lost. A second forced excuse founded another from the third node's log, by clocks that were behind the first, and the cluster worked.
The dead node returned. A third forced excuse chose its log, and gave up changes that a voter held. A parked node would have followed it too.

**Cause.** Any later history of a lineage counted as a descendant, although only clocks ordered these two.

**Fix.** A history names its parent. Beside the log of any other history that has had a leader, a forced excuse and a skip refuse, and no parked node follows it (D10).

**Test.** `of_two_histories_that_were_founded_from_one_neither_replaces_the_other`, in `inforce-log`.

**Cost.** A voter that has missed two foundings in a row may have to be emptied before the next. The log's format, the watermark and messages between nodes changed.

**Review.** By reading, a forced excuse, a skip and a parked node all make the same test, and the refusal has a way out. No fault was found.

# The receipts of deleted links held up every reply

State: mended.

**How it showed.** An independent tester of the core deleted 500 links a second for 4 s, each from a chart to a ward with 20,000 staff. Hardly any had a reply within 60 s, and 13 of 20 unrelated suspensions took over 2 s. No answer was wrong.

**Cause.** A deleted link is judged for each of the staff, which takes about 80 ms. Each waiting reply worked on its receipt in a thread of its own, so a node ran 512 at once, and had no thread left for anything else.

**Fix.** Replies work out receipts in two lanes, one for requests with tuples and one for the rest. Each has half of the cores. A reply that gets no place within 1 s says `receipt_unavailable`, and a removal is then `unverified`.
The node's own thread still works every receipt out, so a later retry under the same `id` gets it. Requests of over 2 MiB, and staged ones, need no place.

These runs of the tester's script had 3 nodes on 4 cores. The old build was a release build, and the new one a debug build, whose receipts take nearly three times as long.

| build | staff | deletions over 2 s, of 2,000 | the slowest | `verified` | suspensions over 2 s, of 20 |
| --- | --- | --- | --- | --- | --- |
| old | 2,000 | 1,559 | no reply in 12 s | 1,900 | 10 |
| new, with a place for each core | 2,000 | 0 | 1.6 s | 366 | 0 |
| new, with a place for each core | 20,000 | 18 | 6.8 s | 26 | 0 |
| new | 20,000 | 9 | 5.1 s | 22 | 0 |

A reply that has a place still waits for its own receipt, however long a full machine takes over it. We take those to be the slow ones, and did not trace them.

**Test.** `costly_receipts_hold_up_only_the_replies_that_are_working_them_out`, in the crate `node`.

**Cost.** Under such a load most removals of tuples are `unverified` within 1 s, where they were `verified` much later.

# Reads leave the log

**Decision.** A question to a node asks the leader for a read index, pins the state, and waits until that position is in force. A long list keeps its sorted candidates from page to page.

**Status: stands.** A short question and a list of grants met their targets of 0.5 ms and 1 s in the better of two runs on a busy machine. A list in a store, and a first ReadChanges, missed theirs.

In 0.1 every question was an entry, and waited for every cache. These are runs of `inforce-lab bench reads` on a shared machine of 32 cores, at a load of 55 to 250, which moves the figures by a factor of 2 or more.
They are not alternated, and 0.1 had the higher load. Each row shows one change. The second run of the new code also fetches a store's rows ahead.

| change | measure | 0.1 | now, in two runs |
| --- | --- | --- | --- |
| read index | a short question to the leader; to a follower | 4.8; 4.7 ms | 0.51 and 0.30; 0.61 and 0.41 ms |
| the same | questions a second, from 64 clients | 2,700 | 14,700 and 16,500 |
| a lane for slow questions | a short one beside two slow ones | 36 ms | 1.0 and 0.57 ms |
| kept candidates | all 500,000 holders by grants; in a store | 8.7; 28 s | 1.07 and 0.84; 2.2 and 1.4 s |
| stores in the audit trail's filters | ReadChanges of a small store beside 2.5 million tuples | 1.8 s | 22 and 23 ms |
| kept segments | the same again | 1.8 s | 6.8 and 2.8 ms |
| reading ahead | 500 pages of ReadChanges of the large store | 42 s | 0.8 and 0.5 s |
| an agent's threads | batches of 100 checks a second | 6,200 | 43,900 and 21,600 |

`bench models` shows one more. With 10 million grants, a check in a call of 100 takes 0.38 to 0.54 µs now that the call fetches ahead, against 1.03 to 1.12 µs alone. In 0.1 the two were within 15%.
Under the hospital's model no gain showed. A backup now fetches 4 audit segments at once, which was not timed.

## The read index

A leader's lease would save one round trip, but a paused leader would answer from before its successor's writes. The floor without it is 2 round trips at the leader and 3 at a follower, or about 0.22 and 0.33 ms here.
Readers share a read index and a pin, so the leader and the state's lock each deal with one at a time. The reverse index is waited for outside that lock. A backlog of up to 256 edges is still applied under it.

## Long lists

| option | verdict |
| --- | --- |
| Page by id | Not built. Rows are promised in byte order. |
| Stream one pinned list | Not built. Today's clients would stay quadratic. |
| Keep the pin between pages | Not built. A later page could show access that has been revoked, and the pin holds memory. |
| Keep candidates under the cursor's text | Not built. Two clients can have the same cursor, and the later one would miss a row from before it began. |
| **Keep candidates, and put a position in the cursor** | Chosen. Each page still decides its rows at its own position. |

What is left is flat in a profile: deciding each row, and 6 names of JSON. In a store, the walk and the model's evaluation double that.
AuthZEN's searches still look at the whole list for each page, and a store's walk still gives up at a million steps.

## Slow questions

No question can be told to be slow beforehand, and more threads alone only raise the number that it takes to stall the rest. So one that has run for 10 ms moves to a second lane.

## ReadChanges

Starting at the store's creation time was rejected, since leaders' clocks differ and an entry could be missed. Segments of 0.1 have no stores in their filters, and are still read.
The first search of a sealed segment pays for decompressing and verifying all of it, which is why it misses 10 ms.

## Fine points of release 0.4

- **A list's order.** The rows from grants come first and then each store's, each part in byte order.
- **Limits.** A node runs 2 to 8 of a caller's slow questions at once, depending on its cores. A page ends early after about 2 s. A node stops working on a question when its client hangs up, and refuses it as `too_complex` after 25 s, or once it holds 512 MiB more memory than the state takes on that node. An explanation in a store shows up to 256 tuples or relations.
- **`left_out`.** `unknown_user` is for a member such as `ana#1`, whom a check takes for a userset. `too_long` also stands for a member whose name is too long for any check.

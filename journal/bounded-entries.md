# Bounded entries

**Decision.** The memory and time that one entry may cost a node are linear in its size, and a fuzzer holds every kind of entry to that budget. No
request is refused for how much it removes.

**Status: stands.** The section on large removals has been replaced by [a page of that name](large-removals.md), the fuzzer is now in `lab/fuzz`, and
the first edition of the rules [is gone](versions.md#withdrawing-the-first-upgrade). [The largest request still delays expiries](#what-waits-behind-the-largest-request).

Every node applies every entry, and applies it again after a restart. So one entry that is too costly stops the whole
cluster, for good. A request of 3.5 MB did: 60 roles with names of 1 kB and 10,000 actions each took a node to 1,405 MB,
because the audit record spelled out the role's name for each action. The limits on a request counted only changes and bytes.

Figures were measured on 32 shared cores under a load of 55 to 100, in a release build with a counting allocator, so times are
on the high side. A time is the processor time of the thread that applies the log.

## The audit record

An entry that is already committed must apply, and must keep its hash, since other nodes and auditors hold that hash.

| option | verdict |
| --- | --- |
| Refuse such requests, and nothing more | Old entries still kill the node, and `revoke_all` or an expiry repeats names in the same way. Neither may be refused. |
| A new record with a table of names, hashed as stored | A node that replays an old entry would fork the chain from one that has it in a snapshot. Old entries would need the old, costly record. |
| **Store each name once, and hash the record spelled out, as a stream** | Chosen. The chain has one definition, whatever the edition. |

Only a record of 8 MiB or more is packed. Such a record fills its volume, so snapshots keep their format. The price is that writing
or reading it still hashes every spelled-out byte, on the audit trail's thread or a reader's.

The entry above, committed by b708eb6 and replayed by this build, gave the same anchor, and no node passed 307 MB (a debug build).
Applying it takes 0.39 s and 112 MB. Reading it would have built the 600 MB again, so an entry now shows effects on roles only up to
32 MiB, and a page ends by bytes, not by changes.

## Where each bound is

- **Before the proposal**, what the request alone shows: 250,000 changes, 250,000 listed actions, 64 MiB, and the number of values in a SCIM body.
- **At its position**, what depends on the state: the write that a SCIM operation amounts to must fit in 250,000 changes and 64 MiB.
  The bound counts, and reads no clock, so all nodes agree. Entries of the first edition keep their old limit.
- **In each walk** that asks whether a name is locked out: 20,000 memberships, past which the answer is yes. An administrator then has no
  rights, and whoever SCIM removes from such a group is suspended. Checks are not affected.
- **Never** what an entry takes away. Deleting a SCIM group of 250,000 used to be refused, and no longer is.

## The fuzzer

`crates/node/src/fuzz.rs` sends writes by root and by a scoped administrator, SCIM operations, acts and expiries through the real
state machine and audit trail. Random bytes would only test the parser, and random names never meet. So a request is up to 3 runs of
like changes, whose names follow patterns (a hub, a chain, a cycle, a grid) within 2 families that a seed fixes, 1 to 1,024 bytes long.

The oracle is a budget that is linear in what the request carries and removes. Memory is the thread's peak on the heap. Time is the
thread's processor time, with slack enough that only work that grows faster than the request fails. It does not see the index's
mapped memory, the reverse index's thread, or parsing.

The generator found the search through users who share an email (292 ms for one new user among 250,000), and the scoped
administrator's stall before that was fixed (2.0 s for 62,500 revocations). Reading the code found [the rest](runs/bugs-found.md#by-asking-what-one-request-can-cost),
and the oracle confirmed each. Our first fix for that search remembered answers within a request. The fuzzer then showed that one
answer was already too slow, and the directory got an index of names.

After the fixes, seeds 0 to 15 at full size kept within the budget. Each seed's longest hold was 0.24 to 1.10 s. The 3 over 1 s were
plain writes of about 250,000 grants or joins with long names, with 3 runnable threads to a core.

## Many requests

A bound on each entry does not bound the queue. A scoped `set_parent` of 10 changes can take 1,000,000 steps to judge, and admission
control weighed it as 16 changes. With 600 of them sent at once, a revocation waited 58 s (measured, 3 nodes on loopback, a debug build).

| option | verdict |
| --- | --- |
| Allow a short request fewer steps | Moving a ward is 1 change, and thousands of cheaper requests queue just as long. |
| Charge the rate limit for the time taken | The charge comes after the whole burst is in the log. |
| One costly request at a time on each node | One client would keep every other ward from moving a patient. |
| **A quota for each client with limited rights** | Chosen. A revocation waits for at most 1 costly request of that client from each node. |

The right `change` has no quota, so imports stay parallel. Its holder could as well revoke everything.

## Large removals

A profile of `revoke_all` showed 40% of the time in searching the subject's set for each edge that had just been read from that set, and 10% in
inserting freed names one by one. Edges are now looked up with a cursor, and names are merged as a sorted run.
`cargo bench -p inforce-scim --bench removals` (last in `a6aca4c`) gave these CPU times, in 3 runs of each build in turn, at a load of 63 to 102:

| | before | after |
| --- | --- | --- |
| `revoke_all` of 4 million grants on 100,000 resources | 2.7 to 3.0 s | 1.0 to 1.2 s |
| the same, each on its own resource | 3.4 to 3.8 s | 1.7 to 1.8 s |
| the same, and each expires | 5.4 to 6.1 s | 3.7 to 4.3 s |
| SCIM removes 250,000 members by name | 0.60 to 0.76 s | 0.56 to 0.58 s |
| SCIM deletes their group | 0.39 to 0.53 s | 0.33 to 0.39 s |

Where 4 million names are freed, the next write takes 0.3 to 0.6 s to reclaim their memory. A third of what is left is page faults.

## What is missed

- **A removal was still linear, with no bound.** [Ending edges, and sweeping them later](large-removals.md), has since closed most of that.
- A SCIM rename of the first edition still costs what it did.

## What waits behind the largest request

A request applies at one position, so an expiry that falls due meanwhile waits until that request is in force. [The outside checker](runs/release-0.1.md#fault-tests) saw that break promise 15's 1 s on a busy machine.
**It still does.** We timed the log's thread at `a39bf572`, in ms, on a machine with a load of about 30:

| | decode | judge | look names up | make the delta | apply it | an agent's CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| 250,000 grants | 53 | 18 | 165 | 94 | 77 | |
| 250,000 tuples | 59 | 156 | 292 | 113 | 86 | 140 |

| option | verdict |
| --- | --- |
| Find a tuple's label once for its judging, and once for its step | Kept. Tuples take about a sixth less. |
| [Let the agent's thread keep its share of the CPU](bursts.md#long-slices-in-place-of-a-low-priority) | Kept. Beside busy loops, the longest wait fell by about a third. |
| Begin a new batch at each long command | Kept. An expiry no longer waits for two requests by being applied together with the second. |
| A smaller table for new names, and lists that are sized in advance | No gain beyond the noise, but for 25 ms in decoding. Not committed. |
| Never give freed memory back | No gain. We had guessed that page faults were the cost. Not committed. |
| Run receipts, the audit trail and snapshots at the usual priority | No gain in the checker's 4 clusters: 44 late expiries against 40. Tried from outside, with no change to the code. |
| Hold a large request back while an expiry is near | On paper. A steady stream of expiries would keep it out for ever. |
| Refuse only the checks that rest on an overdue grant | On paper. It would turn a late expiry into a refusal under any load, but leases would have to carry the time, which changes the rules. |
| Stage a large request in small entries, and show it with a last one | On paper. It is the only option that bounds every wait, and it needs a second kind of invisible edge in the index. |

No constant factor can keep a promise about time under every load. The last option is the one to build, and until then [the guarantees](../docs/guarantees.md#not-promised) list the defect.

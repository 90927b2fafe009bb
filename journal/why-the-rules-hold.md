# Why the rules hold

**Decision.** [The rules](../docs/rules.md) say only what the code must do. This page has the arguments for them.

**Status: stands.**

## Leases

**Why no answer is stale.** Suppose that a write was acknowledged before a check began, and that the check's lease has a lower floor. A majority had vouched for the write (R1), and the relay held leases from a majority (T1), so some node is in both.
That node granted before it vouched (N2), so the relay had reported the write (N3, T5, T6). The relay reported after its own grant (T2), while the cache's lease was on record. So the cache had reported the write (T3).
If the roster changed on the way, the same holds for that change, which T4 rules out. [A model](../lab/models/src/relays.rs) checks this in every state of a small scope.

- **T4.** The new roster's nodes may know nothing of the leases from before the change.
- **T5.** The nodes wait out a relay's old leases, within which its caches' have ended too.
- **T12.** The node that is in both majorities is one whose own relay has the cache on record.
- **N2.** The term `MAX_LEASE - length` bounds a write's wait even for a relay that keeps renewing.
- **W1.** The log of a node other than the leader may not be the one that has the write.
- **R1.** If the new roster could vouch for the change, a relay that was cut off together with the removed nodes could renew for ever.

## Servers

- **C1.** The snapshot names its position, so there is no subscription that could start too late.
- **C2.** `CLOCK_BOOTTIME` runs during suspend, but a time daemon may slow it by 10%.
- **C5.** A closed connection proves nothing, since workers may still be reading.
- **C8.** The answer without the overdue edges is that of no position, so it is never given.
- **C10.** The nonce is for a machine that is put back to a snapshot, and so repeats its numbers.

## Holds and stages

- **L1.** A node that vouched before it knew of the cache has demanded the write in its floor.
- **L6.** Some node of any majority knows of each cache with holds (L1), so a receipt that shows nothing unconfirmed and nobody unheard has overlooked none.
- **G6.** Once only removals pass, nothing can be taken twice, so the request does not starve.

## Histories

- **H1.** A founding replaces only what it had heard of before its origin was drawn, so no two foundings replace each other. No clock, role or order of events takes part in a cache's choice.
- **H2.** A restore may also have lost dismissals and revocations of servers, which is why a held cluster obeys only root and feeds nobody.
- **H3.** An earlier restore may have gone on from the same seal, so a restore to a seal is held too.
- **H5.** Once most old nodes have retired, even a relay that knows nothing gets no leases to grant from.
- **H6.** A rehearsal answers only root, so an administrator's client that lists one of its nodes goes on to a real node.

**H4.** Old nodes may still feed a relay, and bring no word of the new ones. A skip and a forced excuse leave the old history no majority, and so need no wait. For the others, 10 s are enough:

| step | at most |
| --- | --- |
| The relay asks, or begins a fresh dial. A link that has died silently takes 3 s, and a dial to a silent machine, with the pause after it, 3.6 s. | 3.6 s |
| The dial and one request are answered, which is what it means to reach the node. | 3 s |
| Those 6.6 s, by a node's clock that is 10% fast, if the relay's is 10% slow. | 8.1 s |
| The relay's last lease runs out, in case its cache hears nothing more. | 9.9 s |

## Disks

A node whose disk was wiped or rolled back could vote twice in one term, or forget an entry that it had acknowledged. It has four ways to get a target:

| who answers | where the target comes from | rule |
| --- | --- | --- |
| a leader that can commit without this node | a new entry that the leader commits | D1 (a) |
| every other voter, unless a majority are no witnesses | the highest term and log id that they report | D1 (b) |
| a majority, counting this node, whose disk meets its watermark | the node's own disk | D5 |
| a majority, not counting this node, which is not known bad | the highest term and log id that they report | D6 |

- **D1.** Way (b) brings a whole cluster back from a power cut. If the non-witnesses are a majority, they may have committed something alone. If they would be one with a disk that has no watermark, the roster may have changed unseen.
- **D4.** The term is raised so that the excused member's log is never again the highest.
- **D5.** The watermark survives a restart of the process and a rollback of the disk. So with node 3 of 3 dead, node 1's process can restart unaided as long as node 2 answers.
- **D6.** After 3 s no absent leader can still be relying on the peer. After a power cut that destroys 1 of 5 nodes, each of the other 4 hears 3 others, and so all 4 start.
- **D7.** A vote or an acknowledgement that an absent node holds has either been used already, in which case D6's majority reports it, or will never be used.
- **D8.** A later history may still be a trial's, so a node does not simply take up the latest. A majority of non-witnesses may have gone over to a later history of the lineage, so D1 (b) stops there.
- **D9.** After a failed sync, the page cache shows bytes that the disk lacks.
- **D10.** If the command is interrupted, the old history may still go on, but only in a later term. So within a lineage, the ends of two logs show which is stale. For example, node 1 founds a history in term 500 and dies, and nodes 2 and 3 go on in term 501. Neither will copy node 1's log.
  If disks are lost, two histories can be founded from one, and both run. That is why each names its parent.
- **D11.** A snapshot with memory takes the watermark back too, and no start follows. A revert would have broken the old links.
- **S1.** A majority of the nodes has been parked, so neither D5 nor D6 can revive the old history.

# Cases that no design can decide

**Decision.** A failure counts as [a limit](../docs/limits.md#failures), and not as a bug, only if two situations look exactly alike and call for opposite actions. This page has the argument for each.

**Status: stands.**

## Disks, histories and clocks

- **After a reboot, a disk that has lost its last synced writes looks sound.** If the last entries are missing, or those that shared the last sync have a sector of zeroes, that is just what a power cut leaves, and no later entry says that they were ever whole. Any vote after them is dropped too.
  The other nodes make up for that on 1 of 3 disks, or 2 of 5. Nothing does on more, in a cluster of 1, or after [an excuse](../docs/nodes.md) of the only other node that had the change.
  The disks that remain are then, byte for byte, those of a cluster that never made the change, so no rule could tell the two apart. Only a server that has applied it can, and `excuse` listens to the servers.
- **A server that knows nothing of a restore follows old nodes that know nothing of it either.** To them all, the old nodes' return is just the end of an outage, so keep the old nodes stopped.
  It ends once the server reaches any node that has the new founding record, or most old nodes have [retired](../docs/backups.md). A server that runs and reaches a new node throughout [the founding wait](../docs/nodes.md), with a dial of under 2 s and a reply of under 1 s, has heard before anything is acknowledged.
  For that, no old node of the new one's name may still answer the server or its relay. A server that starts, thaws or gets through later can answer from the old history until it hears a new node.
  A server forgets the record if it restarts without its data directory. A worker with no running agent has nobody to tell it of a restore, so it may believe a neighbour that follows the old nodes.
- **Only an operator can order two histories that have never heard of each other**, since clocks may be wrong. A server that knows of both [refuses until root says which is right](../docs/nodes.md), even if one was only a trial under the same authority.
- **The operator's word counts even if it is wrong.** `--old-nodes-are-stopped`, `init --force` or `amend` at the wrong cluster makes servers follow that one, and retires the right one.
- **If the running nodes' clocks disagree, and those that agree are no majority of the roster, expiries are late.** That is so if only 2 nodes run, for example.
  Say that one node reads 12:00 and the other 12:10, and a grant ends at 12:05. If the first is slow, the grant must end now, and if the second is fast, it must not. The nodes see the same in both cases, whichever of them leads, and an early expiry cannot be undone.
  So grants end by the earlier time, and from the later one on, servers and nodes refuse the checks that depend on them. Fewer can outvote only [a clock that has jumped or gone back](../docs/grants.md).
  If the clocks are over 1 day apart, the later node also [signs no certificates](../docs/certificates.md). An emergency access must be longer than the gap. Set the wrong clock, or start another node.
  A token cannot be judged either, if it has expired by the later time alone, or if a node has not heard a majority's clocks since it started. Its requests get a 503, and the root token still works.
- **A held cluster cannot know who was dismissed after its backup.** So it obeys only root, and takes only lock-outs from others, even from somebody who had been dismissed.
  A provider that reads a user before it deactivates her gets no further than the read, so [`suspend` such people yourself](../docs/backups.md) before the release.
- **A late request that states no age looks like a new one.** If a proxy or a client of your own sends a grant again after an hour, it can undo a revocation. So can a resent [SCIM request](../docs/scim.md), or [an OpenFGA write](../docs/openfga.md) without a key after 10 minutes, or after its own sender's revocation, since those protocols have no ids.
- **A clock that is past a certificate's expiry cannot be told from an expired certificate.** A member whose clock is that far ahead makes no new link to the holder, until its clock is set. After a power cut, the other nodes wait for such a node as for a dead one.
  That node sees just what one with a right clock sees if it has been off for years, and thieves dial it with its peers' old keys. Its own certificate has expired in both cases, and nobody whom it could trust can tell it the time.
  So to let its peers in would hand the log to those thieves. Nor can the others go on without its word, since [one of their own disks may be old](../docs/nodes.md). Set the clock, or excuse the node. [A clock that is behind](../docs/certificates.md) keeps no member out.

## Where the promises conflict

- **Promise 16 needs a network that delivers, and the grace period.** A cache that has heard nothing for a lease cannot tell a delay from a partition, behind which promise 5 has let a revocation be acknowledged. By promise 2 its checks must then wait for news or be refused.
  Packet loss of 1% caused [no refusals in our measurements](runs/real-machines.md#short-leases), provided that TCP retransmitted early.
- **A server on a thin link must refuse.** After 2 s the write is acknowledged (promise 5), and a server that lacks it may not answer (promise 2). That can happen to healthy servers when the nodes lose most of their bandwidth.
- **A torn log counts as a bad disk while a node is dead.** A tear looks just like a synced record that the disk has lost. The dead node may then hold the only copy of an acknowledged change, if one more disk is old, and promise 1 goes first.
- **Promise 18 cannot bound the time to load.** In any design in which a server holds every permission, that time is the state's size over the speed of a disk or a link. It was 1 to 4 s at full size. With `--share`, a slow source is left within 3.4 s in a wave of 1,200, if the node is twice as quick.

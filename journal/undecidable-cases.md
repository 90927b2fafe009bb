# Cases that no design can decide

**Decision.** A failure counts as [a limit](../docs/limits.md#failures), and not as a bug, only if two situations look exactly alike and call for opposite actions. This page has the argument for each.

**Status: stands.**

## Disks, histories and clocks

- **After a reboot, a disk that has lost its last synced writes looks sound.** If the last entries are missing, or those that shared the last sync have a sector of zeroes, that is just what a power cut leaves, and no later entry says that they were ever whole. Any vote after them is dropped too.
  The other nodes make up for that on 1 of 3 disks, or 2 of 5. Nothing does on more, in a cluster of 1, or after [an excuse](../docs/nodes.md) of the only other node that had the change.
  The disks that remain are then, byte for byte, those of a cluster that never made the change, so no rule could tell the two apart. Only a server that has applied it can, and `excuse` listens to the servers.
  To refuse whenever such a loss is possible would refuse every excuse. So each [founds a new history](bugs/plain_excuse_honours_lost_token.md), in which no token of a lost change passes.
- **A server that knows nothing of a restore follows old nodes that know nothing of it either.** To them all, the old nodes' return is just the end of an outage, so keep the old nodes stopped.
  [A server that has been away asks every address first, and the new nodes seek out the old](hearing-of-a-restore.md). So this needs a server that reaches no new node within 3 s, and it ends once anybody who knows reaches most old nodes.
  For that, no old node of the new one's name may still answer the server or its relay. A worker with no running agent knows no more than the neighbour that it asks.
- **A list of nodes is all that tells a new agent which cluster is meant.** If two clusters on it answer, the agent refuses. If only one does, that looks just like a list of one cluster and some dead machines, beside which promise 16 has it answer.
- **A node that is reverted with its whole machine sees only what it saw at the snapshot.** Its memory, disk and clocks are those of a node that was never reverted, so only a device outside the snapshot, or a peer, can tell it.
  A [broken link is the peers' sign](paused-nodes.md#telling-a-revert-from-a-pause), but a crash or a cut of those peers gives the same one. A node that always took that for a revert would need an operator after every restart of one node while another is down, against promise 17.
- **Only an operator can order two histories that have never heard of each other**, since clocks may be wrong. A server that knows of both [refuses until root says which is right](../docs/nodes.md), even if one was only a trial under the same authority.
  The nodes can tell [one case](bugs/trial_disk_stops_the_servers.md): most members of the trial now hold the later history.
- **The operator's word counts even if it is wrong.** `--old-nodes-are-stopped`, `init --force` or `amend` at the wrong cluster makes servers follow that one, and retires the right one.
- **If the running nodes' clocks disagree, and those that agree are no majority of the roster, expiries are late.** That is so if only 2 nodes run, for example.
  Say that one node reads 12:00 and the other 12:10, and a grant ends at 12:05. If the first is slow, the grant must end now, and if the second is fast, it must not. The nodes see the same in both cases, whichever of them leads, and an early expiry cannot be undone.
  So grants end by the earlier time, and from the later one on, servers and nodes refuse the checks that depend on them. Fewer can outvote only [a clock that has jumped or gone back](../docs/grants.md).
  If the clocks are over 1 day apart, the later node also [signs no certificates](../docs/certificates.md). An emergency access must be longer than the gap. Set the wrong clock, or start another node.
  A token cannot be judged either, if it has expired by the later time alone, or if a node has not heard a majority's clocks since it started. Its requests get a 503, and the root token still works.
- **A clock that is past a certificate's expiry cannot be told from an expired certificate.** A member whose clock is that far ahead makes no new link to the holder, until its clock is set. After a power cut, the other nodes wait for such a node as for a dead one.
  That node sees just what one with a right clock sees if it has been off for years, and thieves dial it with its peers' old keys. Its own certificate has expired in both cases, and nobody whom it could trust can tell it the time.
  So to let its peers in would hand the log to those thieves. Nor can the others go on without its word, since [one of their own disks may be old](../docs/nodes.md). Set the clock, or excuse the node. [A clock that is behind](../docs/certificates.md) keeps no member out.

## Requests and rights

- **A late request with no id and no age is, byte for byte, a new one.** Say that a grant is revoked at noon, and the same grant arrives at two. If a proxy kept it, it must be refused. If its sender wants the person back, it must apply. SCIM and OpenFGA give a node nothing else to go by.

  | option | why not |
  | --- | --- |
  | Refuse for ever what would undo another's change. | A provider could never reactivate anybody twice, nor an OpenFGA application grant again what was once revoked. Neither can be taught to send a key. |
  | Demand a version, by SCIM's `If-Match`. | The standard leaves it optional, so a provider that sends none could activate nobody. |
  | Go by the header `Date`. | Clients rarely send one, and a retry may set it anew. |
  | Demand `Inforce-Age` of every request with an id. | A client that keeps no age would send 0, which says as little. |
  | Keep every id for ever. | It costs 40 bytes a request without end, and does nothing for an attempt that never arrived. |

  What can be told is told. A delay inside a node is caught, an id is kept for an hour, and a stated age is obeyed for ever. A keyless write is [remembered for 10 minutes from its last attempt](openfga-retries.md), so a client that keeps retrying never gets through.
- **A block on a group ends with the membership, also if that expires.** Take `user:ana member group:agency` until Friday, and a block on that group. If the block is of the agency's present staff, Ana must get in on Saturday, when she is the hospital's own. If it is of whoever has worked there, she must not. The tuples are the same.
  A tombstone at each such expiry would choose the second for everybody. It would also break promise 15, by which a tuple decides no check after its time, and no rota of the form `but not on_leave` could end by itself.
  So an expiry means what its writer said. What nobody may have meant is caught: a write that brings the end of such a membership forward is [`unverified`](bugs/import_shortens_a_block.md), and an import leaves it out.
- **A held cluster cannot know who was dismissed after its backup.** The entry that said so is what the restore has lost. A lock-out from somebody who is still in office must apply, and one from somebody who was dismissed must not, and their tokens are equally good.
  So it obeys only root, and takes only lock-outs from others. Refusing those too would lose real ones, since a provider gives up, and that errs towards access. Taking a false one errs towards denial, and no check is answered before root can have read the trail and undone it.
- **A provider that may be a leaver goes on removing people.** This concerns only the sole provider, if it was appointed without `--outside-directory`, once somebody else has deactivated a user. If its token is that user's, it must stop. If it is the real provider's, stopping it keeps every later leaver in.
  Nothing in the state tells which, so it may only remove, and look up whom to remove. An operator settles it either way: a suspension, a dismissal or a revoked token stops it wholly, and that flag restores it.

## Where the promises conflict

- **Promise 16 needs a network that delivers, and the grace period.** A cache that has heard nothing for a lease cannot tell a delay from a partition, behind which promise 5 has let a revocation be acknowledged. By promise 2 its checks must then wait for news or be refused.
  Packet loss of 1% caused [no refusals in our measurements](runs/real-machines.md#short-leases), provided that TCP retransmitted early.
- **A server on a thin link must refuse.** After 2 s the write is acknowledged (promise 5), and a server that lacks it may not answer (promise 2). That can happen to healthy servers when the nodes lose most of their bandwidth.
- **A torn log counts as a bad disk while a node is dead.** A tear looks just like a synced record that the disk has lost. The dead node may then hold the only copy of an acknowledged change, if one more disk is old, and promise 1 goes first.
- **Promise 18 cannot bound the time to load.** In any design in which a server holds every permission, that time is the state's size over the speed of a disk or a link. It was 1 to 4 s at full size. With `--share`, a slow source is left within 3.4 s in a wave of 1,200, if the node is twice as quick.

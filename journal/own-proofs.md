# A worker's own proof

**Decision.** On a machine that trusts no clock, the worker sends one datagram of 232 bytes to a steady relay, or else to each of a majority of the nodes, and hedges once ([Q6 and Q7](../docs/rules-servers.md#a-proof)).
Rounds through the agent remain, but only as the path for checks that cannot or may not ask.

**Status: stands.** [The model's entry](asking-the-nodes.md) has the problem and the argument. This one has what it took to build.

## A reverted node

**This first answer rested on timing, and [ties](ties.md) have replaced it.** Only the peers' floors remain.

The model showed that a datagram lacks a protection that a link gives: a node that is put back to a snapshot answers with its old floor, and a lagging node completes the majority.

| option | why it lost, or what it costs |
| --- | --- |
| The node reads its host's clock for each request. | The machines that need proofs are those without one. |
| The node asks a peer after each request has arrived. | It doubles the hops, and puts every check on the links that carry vouches. |
| A check needs 3 replies of 3. | Half as much CPU time again, and one frozen node sends every check to the slow path. |
| The server watches each node's clock for a step back. | A proof matters only when the server has been paused too, and the two may share a host. |
| **Each node states its peers' floors too, and says whether a majority has answered it in the last 300 ms.** | Nothing in a check, and about 25 bytes in each answer to a ping. |

A write in force has two vouches of three. If one voucher is reverted and the check hears it and the third node, then the third has been told the floor of one of the two, or it says that it is *doubted*. A doubted node makes the check take one reply more, which is the model's safe rule.
So does a spread of over 200 ms between the wall clocks in the replies, which is how two machines look that were stopped at different moments.

**This is not quite the old protection.** A stale answer now takes all of these: the server is paused, one node is reverted, and its own watch has not yet noticed. Besides, either another node was paused within about 0.5 s of the snapshot, or less than 0.3 s passed from the vouch to the end of the revert.
With links it took another node that had heard nothing since *before* the snapshot. The manual already said to take snapshots of one node at a time. Unit tests and one cluster test cover the rule. The model and the simulation do not, and no real guest has been reverted against it.

We first meant to pass on every vouch that a node hears. But a node that no relay reaches vouches at once for all that it applies, and everybody's floors would then always be ahead of the caches. A floor that comes with a ping is 50 ms old on average.

## Not swamping a node

On 106 virtual machines, a node's network stack took about 80,000 packets a second, and 40,000 on a starved host. Beyond that its links timed out, and the whole fleet refused. A fleet of 2 million checks a second would offer each node over a million. The first version had no bound.

| option | why it lost, or what it costs |
| --- | --- |
| The node drops what is over its limit. | The packets have been through its stack by then. |
| Each server gets a share with its pass. | Its workers can only read the region, so they cannot share a count. A fixed share also wastes most of it on idle servers. |
| The node tunes a least gap between a process's requests. | With 80,000 processes each hears of it only every few seconds, and such a loop swings. |
| **Each reply says that one check in 2^n may ask, and each request says which n picked it.** | A few busy servers thin everybody. |

A request stands for 2^n checks, so the node reads the whole demand off what it gets, and needs no loop. In [a test](../crates/protocol/src/proof/thinning.rs) with 80,000 processes, a step to 2 million checks a second is under the limit of 32,000 from the third window of 50 ms on. **The first two windows get much of the flood**, and we have not tried that on real machines.
A machine takes 4,000 requests a second for each core, from 16,000 to 128,000, which is a guess from that one kind of machine. No hedge goes to a busy machine. A process that has had no reply at all sends one check in 16.
So with a proof for each check, 5 nodes of 8 cores serve about 30 servers quickly. Larger fleets need witnesses, steady relays or shared proofs, and are otherwise as slow as before.

## What stayed of the old path

The plan was to delete the bell and its thread, and let a worker without datagrams wait for the next renewal. But three kinds of check have no proof: those of an SDK of 0.3, those behind a firewall that lets only TCP through, which is every fleet on the day of its upgrade, and those that are thinned. A renewal comes only with a turn, so each would have waited 10 ms or more, and up to a second under a fixed lease.
So a check can still wake its agent. The agent then asks for an ordinary lease at once. Its separate kind of request is gone, and relays serve that only for caches of 0.3.

## Choices

| question | chosen | the other way |
| --- | --- | --- |
| Where do workers find whom to ask? | In the region, after the header, where nothing of 0.3 leads. A checksum tells the table from an old agent's records. | A file beside the region needs its own permissions and its own way to be replaced, and does not reach a private cache's forked children. |
| How does a server get its key? | Over a link that it closes at once. It probes with it, so workers are told only of machines that answer. | On the lease link, a site's 200 servers would each need links to all nodes. |
| What ends a key? | A table of one pass for each certificate, in memory. | Keys derived from one secret need no table. But each revocation would end them all, and the whole fleet would shake hands again. |
| One socket for a process? | Up to 16, one for each proof under way. | With one, a reply wakes the wrong thread, which must wake the right one. |
| What does a check keep? | Only when it began. A process keeps the moment of the latest draw that was proved. | A nonce and its replies do not fit the four words that the bindings pass around. A shared proof came free, as an earlier beginning. |
| Expiries after a short pause? | The proof does not count if the cache's wall clock is behind the replies'. The check then waits for a round, which sets it. | Carrying the time into the check is quicker after a pause, but a long pause needs the agent's roll call anyway (H7). |
| A log that has parted from the cache's? | A floor counts only if its hash is that of the cache's last leader. After an election, checks take a round until the nodes vouch again. | Workers could be given all 256 eras. |
| Which tag? | SipHash-2-4 with 128 bits, which the index links already. | Nothing in a datagram is secret, and a worker links no TLS. |

**A lapsed lease on a steady server does not use a proof.** We reasoned that it would not help, and did not build it. Once a lease has lapsed, the nodes vouch without that cache, so under any writes their floors are beyond its position. What it lacks is the log, which comes with the renewal.

## The least that it can cost

A bare program did only what a proof must: 16 processes each slept 1 ms, sent a datagram to each of two others, and waited for both replies. These are µs of CPU time a check, in 3 alternating runs on 4 cores of a crowded machine.

| responders' threads | the worker | worker | both responders |
| --- | --- | --- | --- |
| 1 | sleeps | 37, 35, 37 | 20, 20, 21 |
| 4 | sleeps | 34, 40, 35 | 24, 28, 25 |
| 1 | spins for up to 100 µs | 107, 101, 102 | 23, 19, 16 |

So nearly 60 µs is the kernel's, for 4 datagrams and 3 or 4 wake-ups, and a third of 0.3's 270 µs leaves little for the writes and the checks themselves. **A worker never spins.** On busy cores that tripled its cost, and between machines a reply takes longer than any spin that we would allow. We did not time it on idle cores.

## Figures

These are three alternating pairs on 32 idle cores, at `f05adb4f`, before the bound above. The first pair was noisy. Nobody trusts a clock, and [the baseline](baseline-0.3.md#checks-without-a-clock) has the commands.

| a call's p99 in a storm, ms | own proofs | 0.3 | target |
| --- | --- | --- | --- |
| 50 servers, a proof for each check | 0.79, 0.92, 10.5 | 5.2, 6.6, 12.1 | 1 |
| 250 servers, a proof for 10 checks | 1.1, 1.25, 3.0 | 10, 16, 50 | 1 |

**The CPU time did not fall.** With 50 servers it is 270 µs a check, as in 0.3, where we wanted a third. The nodes take 9.5 cores and the workers 11, and the agents now take little.
In a profile on 4 busy cores, most of what a proof adds was sending and switching threads, and the product's own code was a small part. We believe that waking an idle virtual core costs several times what the bare program paid on busy ones, and have not confirmed it.
Each request wakes one of a node's 4 threads, so a single thread, which would find the next request waiting, is the first thing to try. The second is fewer proofs (Q7). [Two threads turned out best](late-proofs.md#cpu-time-for-a-proof).

A worker of 0.3 beside the new agent took 2.1 and 2.4 ms at the median, against 1.4 and 1.5 beside its own, and a new worker took 0.24. None was refused. That was 3 servers on 4 crowded cores, and the new members were a debug build.
With a steady clock, 320 workers took 0.22 and 0.24 cores, against 0.21 and 0.23 before.

## Wrong guesses

- **That revocations are rare.** A pass is judged again, under a lock, only when a counter of revocations has moved. A profile showed that lock in every responder: nodes repeat their list as they apply entries, and the counter counted each time. Every link had been paying for that too.
- **That a floor needs the read index as a rule of its own.** The mutant that left it out survived 600 seeds, since a floor of zero has the hash of no leader, and so never counts. The code keeps it, and the mutant is gone.
- **That the simulation would catch a lone relay that speaks for a majority.** It did not in 600 seeds of pauses, nor a roster that is published after its state in 1,500, so each has a scene of its own. The other five mutants that it was given each failed within 230 seeds. It judges every proof, even one that no deadline would let a check use.

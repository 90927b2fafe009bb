# The policy's thresholds

**Decision.** This page records the thresholds with which [the lease tree](lease-tree.md) and [the beat](the-beat.md) were tuned, as of `c0c1958b`, and what else their speed depends on. [The manual](../docs/policy.md) describes the policy, and the code's constants have today's values.

**Status: stands.**

## Turns

A cache takes its changes and its leases from one relay, its *home*. In each *turn* the relay sends it all new changes and a lease, and the cache answers with a report, which is also its next request.

- **A lone write goes to every cache at once.** Only a stream of writes makes caches wait for their turns, which then come one *round* apart.
- **All relays begin their rounds together**, whenever their wall clocks show a multiple of the fleet's *beat*. So the median write waits half a round for its turns to begin. A wrong clock costs the other half.
- **A relay's thread gives a turn every 26 µs.** While 16 reports in a row are late, that gap grows by a quarter in each round, and otherwise it shrinks by an eighth. After 40 ms of late reports it grows at once, by up to 3 times.
- **The beat follows the queueing.** A relay needs three quarters of the time that its turns take, and 4.5 times the median delay of its reports, of which 2 times count for at most 7 ms. The delays add at most 250 µs for each cache of the fleet beyond 32.
  The beat is what the median server's relay needs, and a thread that needs n times as long keeps only every nth. It rises after 400 ms of delays, and falls by about a quarter in 200 ms. A fleet that needs under 1 ms has none, and no round exceeds 250 ms.
- **Without writes**, a cache has 4 turns in a lease, between 10 and 100 ms apart, and at most one in a round.
- **A cache whose report is overdue** is sent more only once in 250 ms. So an overloaded relay queues one message for each cache, and not a backlog.

Every node sends a relay the changes of up to 8 KiB, so no one node can hold them up. Larger ones come from one node, which the relay leaves if it sends nothing for 100 ms or lags by 40 ms. A relay inside a node uses the others only while its own lags by 10 ms.

## Lengths

**P3. Each holder asks for enough to cover twice the worst delay that it has met lately.** A delay fades in 20 s. One of over 100 ms is an outage, and lengthens nothing.

| lease | lasts | for example |
| --- | --- | --- |
| a cache's | 15 ms, 2 round trips and twice its delay; at least 25 ms, and 2.5 rounds | 25 ms on a quiet machine, and 75 ms after a stall of 30 ms |
| a relay's | the longest that it grants, 2 round trips, from 65 ms nearby to 25 ms far away, and a seventh more | 102 ms beside the nodes, and 398 ms at 150 ms from them |
| behind a relay that [trusts no clock](../docs/virtual-machines.md) | one turn and one round trip to the nodes more, and the relay's only an eighth more than that | 35 ms and 39 ms |

A relay without caches holds no lease, so no write waits for it. One that is over 4 ms from the nodes also holds a lease for the caches that it stands by for.

A relay grants a cache no more than the highest of these: its `--longest-lease`, which is 100 ms by default; twice what the fleet's median server asks for; and 4 rounds.
A server that has kept writes waiting at a relay for over an eighth of the last few seconds gets only what the median asks for, unless `--longest-lease` has been raised.
A server that is too far away for those limits gets 25 ms, and each of its checks waits for a round trip. Give it [a relay of its own](../docs/sites.md), or raise `--longest-lease`, with which every write waits for it.
While a request of over about 30,000 revocations is on its way, leases last up to 500 ms. A lapse would let that come into force, and leave checks waiting for all of it.
A server's `--lease` fixes what it asks for. No cache's lease exceeds 1.76 s.

## Floors

**P1. A lease demands what has fallen due.** A change is due once half of the servers have reported it, *and* a server that takes in 125 kB a second would have it. One revocation is due within about 10 ms, and 20,000 after about 660 ms.
Nodes and relays each count, a server's caches have one vote between them, and what is due at the nodes is due at the relays.

So a slow server delays a change by one lease after that is due. If most servers are slow, nothing falls due, and the writers wait for up to 2 s (N2).

**P2. A holder that is behind gets empty leases.** That is a cache that lacks what was due a lease ago, or 100 ms ago if its lease is longer and it is near. So is a relay that has been unable to use its leases for 500 ms.
No write waits for such a cache, and its own checks wait for as long as it lags. They are refused only if that is over 1 s: the [grace period](../docs/sdks.md).

| a server that | costs a write | its own checks |
| --- | --- | --- |
| falls silent | its lease, once | wait, and then are refused |
| fails again and again | its lease, each time | are answered as soon as it has caught up |
| lags by less than its lease | its lag | do not wait |
| lags by more | nothing, after one lease | wait for its lag |
| is hostile | up to the longest lease that it can get, after the write is due | |

A write that went ahead without a cache counts it as **fenced**.

## Choosing a relay

**P4. A cache moves when a grant is overdue, and gives nothing up by moving.** It keeps a link to each of its relays, and the next one answers at once, so a relay's death makes no check wait. It moves in these cases, and logs why:

- A grant is 20 ms later than any has lately been, and late by an eighth of the lease. It is enough that it is late at all if only an eighth is left.
- A confirmation takes 20 ms too long.
- Its home keeps the log from it for 500 ms, or for 100 ms once half of the lease is gone.

In overload, moves and requests only add work. So for 10 s after a home that it gave up on has answered after all, a cache lets a grant be late by 6 rounds, or by 6 times the latest queueing. That ends 500 ms after its lease at the latest.
Without a lease it asks every 50 ms, or while answers queue as rarely as every 3 rounds, and at least every 500 ms.

A cache also takes changes and leases from *spares*:

| its spares | while |
| --- | --- |
| the last home that served it, and the last that it tried | the new one has granted no lease that it can use, for 1 s at most |
| every node's relay that grants partial leases (T12) | no relay grants it whole ones |
| half of its relays | its nearest is over 250 ms away and its lease is shorter than that, so that a move would take too long |

A cache chooses by these, in order:

1. The relay answers, and a majority of the nodes has lately given it leases.
2. It belongs to the cache's site. A cache dials the nodes only while its site has fewer than 2 working relays. After a long outage it gives those 3 s to catch up first.
3. It is near: within twice the nearest relay's round trip, and 5 ms.
4. It has not failed or started in the last 2 to 4 s.
5. It is not *reluctant*, which a relay is while it is stopping, short of leases, or inside a slow node.
6. It comes first in the cache's own random ranking, which spreads the caches evenly.

Each node times an echo from its nearest peer, and is *slow* while that takes 10 ms more than twice the nodes' median. It says so in its replies to administrators too. If it leads, it hands over after 2 s, or resigns if no successor answers within 500 ms. Within a minute of its last hand-over, it does so only if an entry takes 2 s to commit.

## What keeps it quick

These are not tuned, but the speed depends on them.

- **A node encodes each range once**, for all its relays, and a relay once for all its caches.
- **A node submits waiting requests together.** Until a lane's last batch is in force, the next is gathered for up to 2 ms.
- **The leader's windows follow the delay.** Each lets in what its stretch carries in one round trip, plus a little for queues: 3 ms in the log and 20 ms on the way to the caches, or else a fifth of that round trip or twice its jitter. At most 24,000 changes' worth goes out before any is in force.
- **Leases never wait behind data.** Between a relay and a node they have a link of their own. On the way to a cache they overtake a large range.
- **Handshakes between nodes skip the caches' queue.** The listener sorts connections by the purpose in their first message. A cache redials with exponential backoff and jitter.
- **A frozen leader is replaced after 200 ms**, and a client whose node has fallen silent sends its write to the next, [within a budget](../docs/sdks.md).
- **A lost packet is resent after 20 ms**, where the kernel allows, and a slow connection attempt is hedged with a second.
- **Caches that load together share the snapshot**, in a tree, and check each frame against a hash from the relay. A cache whose source has lost 2 s turns to the relay, if a sample shows that to be twice as quick.
- **A starting node grants leases early.** It has only a short log to replay, and loads its reverse index in the background. The caches can go on from their checkpoints.
- **Readers take no lock and write nothing**, so a paused worker holds up nobody.

## Release 0.4

These are the thresholds of release 0.4, which [the manual](../docs/policy.md) leaves out. They replace those above where the two differ.

### The beat of 0.4

In a stream of writes, each cache's turns come one round apart, on a *beat* that all relays keep by their wall clocks.

| fleet | shortest beat |
| --- | --- |
| small | 12 µs for each cache |
| large, with one agent on each machine | 5 ms |
| large, with 128 caches or more on a machine | 14 ms |

A relay tells machines apart by their addresses, and times every answer. While answers queue, the beat lengthens to 2.5 times the median delay, up to 250 ms.

Every node sends a relay the changes of up to 8 KiB, so no one node can hold them up. Larger ones come from one node, which the relay leaves if it stalls or lags. Leases never wait behind data.

With 13 relays or more that have caches, each sends a node one message in 0.083 ms times their number, and at least one in 25 ms (P5).

### Who is behind in 0.4

A server that is only slow asks again, and its next lease demands less (P1). A cache is behind if it lacks what was due a lease ago, or 100 ms ago if its lease is longer and it is near. A relay is behind if it has been unable to use its leases for 500 ms. A node also answers with an empty lease if the request took 1 s longer to arrive than those before it.

### The slack of 0.4

The slack is from 10 to 60 ms, or up to 150 ms if the nodes are late (P3).

When most machines are short of CPU time, short leases would add to their load. So the slack is also at least 4 times the median delay of the last two rounds, and 3 times the part of a round beyond 20 ms, up to 400 ms. The relay then also gives its turns before it answers other caches' questions, and a check's round waits for its cache's turn. All is back to usual about 2 s after the load has gone.

A server with `--lease` answers for less than that after its last request. One that often keeps writes waiting gets the common lease, unless `--longest-lease` has been raised.

A relay without caches holds no lease, unless it is over 4 ms from the nodes and some caches keep a spare link to it.

### Moves in 0.4

A cache repeats an unanswered request after 500 ms. Only a distant cache's requests overlap, one every 50 ms, or about one in each round if that is longer (P4). A relay whose round is over 50 ms never comes to seem further away, since [its queue would pass for distance](bugs/private_caches_collapse.md).

| state | the cache | until |
| --- | --- | --- |
| settled | answers its home's turns | a lease is overdue, its home keeps the log from it or cannot grant, or a better relay is there |
| searching | asks one other relay after another how it is | one answers before the home does |
| moving | takes changes and leases from the old home and the new, so it gives nothing up | the new one has served it; it then logs why it moved |
| homeless | has lost its link, and takes the best relay that it has | there is one |

A lease is overdue halfway through its slack, so a relay's death makes no check wait. A cache may search that early only once in 16 turns, and can save up three such searches. A move to a better relay costs as much. With none left, or while its home's rounds take over 20 ms, it waits for 100 ms or three rounds.

A cache prefers a relay by these tests, in order:

1. The relay answers, and a majority of the nodes has lately given it leases.
2. It is not late, and sends the log.
3. It belongs to the cache's site.
4. It is near.
5. It is not stopping, short of leases, or inside a slow node.
6. It has not lately restarted or answered late.
7. It comes first in the cache's own random ranking, which spreads the caches evenly.

A relay is near within twice the nearest relay's round trip, and 5 ms more, or 20 ms within a site. It is *reluctant* while it is stopping, short of leases, or inside a slow node. A restart counts against it for 2 to 4 s, and each late answer adds 8 to 16 s, so no cache returns to a relay that keeps stalling.

If a relay's rounds take over 20 ms, and half as long again as another's, or twice as long if those do too, about 20 of its caches leave it each second.

A site's cache keeps idle links to 2 nodes of 3, or 3 of 5: its *lifelines*. It turns to them once its site's next lease is 100 ms overdue, or at once if a small site has no other relay. While its site has fewer than 2 working relays, it links to every node.
A site of over 16 servers spares the nodes, since all sites feel their overload at once. It makes 20 dials a second, or 5 in an outage, and a lifeline is asked as rarely as once in 20 s. If its relays answer and lack leases, its checks wait for up to 400 ms, and a cache then moves only to a node that answers promptly.

A cache follows several relays for longer than a move only while it needs partial leases (T12), or if its relays are too far away for a move to end in time.

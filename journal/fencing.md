# Which caches lose their leases, and who gets the processor

**Decision.** A cache counts as late only in comparison with its peers, and never with the log, so a burst that slows everybody blames nobody. A cache
that keeps being late is *suppressed*: the nodes withhold its leases for a while, so that writes stop waiting for it.

**Status: partly replaced** by [suppression in proportion](suppression.md). The definition of lateness stands. The penalties for crashes and pauses,
which this page calls absences and flap damping, are gone.

## The problem

The rules bound one write's wait at 2 s. They do not stop a server that is slow, or that freezes every
other second, from making *every* write wait. Withholding a lease is always safe, so this is only policy,
but a wrong one is costly both ways: too lax and the administrator waits, too strict and a nurse is refused.

## Late compared with what

- **With the log.** A burst or an import makes every cache late by the log, and all would be fenced out at once.
- **With the median cache.** One of three nodes feeds a third of the fleet, so a slow node would get a third fenced.
- **With the cache three quarters of the way back**, allowing three times as long as that one took and an
  eighth of a lease. The allowance grows with a burst, and no single feeder's caches can be outvoted. We
  took this. Its price: when more than a quarter of the fleet is slow at once, nobody is fenced.

These three were reasoned, not raced.

## What lateness costs a cache

Refusing one renewal to a cache that is late at that moment does nothing against one that freezes for 180 ms
in every 200: it has caught up whenever it asks. A fixed probation after every lapse punishes the server that
was unlucky once, which in a storm is a new one each second. So lateness is a debt. One outage adds at most a
lease, since that is all the harm that it can do; the limit is a lease and a half; a thirty-second of the time is
forgiven; and at the limit a cache must keep up for 2 s, which also clears its debt. With 450 agents, a server hit
once answered again 0.4 s after its fault, and one of the ten slow or flapping ones 3.0 s after its last (one run
each, when the probation was 3 s).

A flapping server's first two lapses cannot be foreseen, so the seconds in which ten of them begin to misbehave
have a p99 of about a lease. The benchmark prints that onset apart from the rest.

## A server that fails again and again

The debt belongs to an incarnation, and two good seconds clear it. So an agent in a crash loop, or one that froze every three seconds,
cost the writers a lease each time, for ever. We weighed three ways, by reasoning:

- **Keep the whole debt by the server's name.** Eight private caches would add up each other's bad luck with feeders, and be fenced out together.
- **A longer probation for lateness.** That is what failed below: a healthy cache is late whenever its feeder fails.
- **Keep only *absences* by name**, which we took. An absence is a whole lease of silence, or a death, while the cache's peers went on. No feeder can cause one.

Each absence adds a penalty that takes 16 s to decay. The total is capped at 40 s, so a node keeps one small entry for a name for 40 s at most. The first is free, the second earns
about half the longest probation, and the third all of it. The probation falls on the cache that was absent and on newcomers, and not on a private sibling that has
been there all along. Caches that die together count once. A node that was paused, or has no leaseholder left, blames nobody.
Nor does a node blame anybody if it hears under half of its servers, or did within 3 s: [its links come back one by one](runs/fault-test-runs.md#by-a-second-independent-checker). If most servers are really dead, only the budgets hold the rest, for up to 10 minutes.

A server must answer within 5 s of the end of its fault, and finding the nodes again can take three of those. So this probation counts from when the absence *began*,
and lasts at most 4.75 s less half a lease. **That promise is the limit**: a server that fails less often than about every four seconds cannot be kept out.

## What only the cache knows

That left two gaps, and for a while we loosened two tests around them. A pause shorter than a lease was no absence, so a server that froze for 400 ms every three seconds set the p99
for ever. And a life that crashed before it had caught up had only its first request to count from, so its successor was let in. Both come from a node guessing at what it cannot see.
For the pauses we weighed, by reasoning:

- **A lower threshold of silence.** A healthy cache passes a node over for up to half a lease, so three quarters is the least that is safe. That only moves the gap.
- **Passing lease requests on between nodes**, so that each hears of a cache at every turn. Then a node that is itself deafened for 200 ms blames caches, and
  a server with a bad name pays for one such mistake with seconds of refusals.
- **Asking the cache**, which we took. It is ready to ask some node at every turn, however many of the others have failed, so a gap of three eighths of a lease is a
  pause, or a cut from all of them. Its next requests tell of the gap. A node counts it as an absence of that length if the cache was late across its middle, so a pause that meets no write, or that
  the whole fleet shares, costs nothing. Members do not lie, and one that did would only be fenced out later.

The request also says how old the cache's *process* is. Until a server with a bad name has been let in again, a new process on it is taken to follow an absence, whatever the node saw of the last. A reload, after which
promise 18 owes the server an answer, happens in an old process and earns nothing.

Our first version said only "I have just been paused for so long". Reading it again, we saw that a cache which came back from a long cut, and whose feeder then failed, would be charged for
the same cut twice, with a probation that ran past its five seconds. So a pause now carries its age.

A review found three more mistakes, each with a test now. We had held pauses against the server's *name*, as we do silences: eight private caches that each paused for 200 ms once in 20 s then refused 20% of
the time, and writes waited no less. So they belong to the incarnation. A new process was kept out for up to 2.9 s on a server that had long recovered. And a pause was told for ever, so that on a slow clock it drifted
into later lateness and was charged again.

Both tests are strict again, as they were at `3aaeffb`. In the scripted case, pauses of 400 ms every 3 s delay no write after the fourth, and pauses of 200 ms none after the tenth.

## A one-way partition

A cache that can send but receives nothing goes on asking for leases, for a quarter of a lease after the cut. The nodes grant them, and cannot know that they never arrive.
So a write waited a lease and a quarter. We weighed these cures, again by reasoning:

- **A higher floor** for a cache that is behind would refuse checks whenever a feeder froze or a burst was slow.
- **Letting it withdraw its request** fails on TCP, which sends nothing new while it hears no acknowledgement.
- **A shorter lease**, which we took: shorter by as long as three quarters of its peers have been ahead of it, and by two sevenths at most, which is a round on the slowest clock. Floors stay low, and a
  burst that slows everybody shortens nothing. A straggler has a quarter of a lease less to spare for a late renewal. If over a quarter of the fleet goes deaf at
  once, or a cache has no peers, the wait is still a lease and a quarter.

## What it all costs

`inforce-lab bench steady slow storm restart-killed --servers 200 --seconds 8` on ten idle cores, at `ffce481` and at the same with absences, shortened leases and
[the changes for packet loss](packet-loss.md) taken out. Three runs each, taking turns; the p99 wait in ms. No healthy check was refused, and the processor time was level.

| | steady | slow | storm | restart-killed | a flapping server is back after |
| --- | --- | --- | --- | --- | --- |
| without | 12.5, 11.6, 11.2 | 10.4, 12.0, 27.4 | 427, 395, 400 | 268, 241, 238 | 2.0 to 2.1 s |
| with | 11.9, 11.1, 11.1 | 13.0, 11.0, 10.0 | 389, 415, 403 | 224, 256, 272 | 3.8 to 4.3 s |

A killed wave was back after 0.9 to 1.0 s without, and 1.0 to 2.4 s with, on a fleet that had just been through the other faults. Half a lease of silence was still an absence at that commit.

## Wrong guesses

**That half a lease of silence is an absence.** A cache that [renews in turn](renewing-in-turn.md) passes a node over for longer than that, and sends no report while it
applies a burst. A review showed a healthy straggler being fenced out for seconds. None of our benchmarks had.

**That an absent cache misses a later write.** That was our first proof that the fault is not the node's. But an administrator who waits for one write sends no
other, and the test on real processes, whose writers do wait, counted no crash at all. Now the proof is that other caches were heard meanwhile.

**That a cache's lateness is its own.** `inforce-lab verify` delayed one node's links by 150 ms, and a healthy cache
that it fed was fenced out for 3 s. The cache could not see the trouble, since data kept arriving, and the
other nodes could not see the cause. Now a node that charges a cache says so in its lease reply, and the cache
tries another feeder while it owes only a sixth of its limit.

**That a debt could outlast its probation.** A cache came back from 3 s of probation still owing nearly its limit,
which took 24 s to forgive. `inforce-lab verify` deafened a node just then, and the cache was fenced out again, until
about 7 s after its own fault. A debt that old protects nobody, since a cache that has kept up for a probation holds
leases either way. Now it is cleared, and the probation is 2 s, so that two in a row fit into the promised 5 s.
The price: a server that flaps with good spells of 2 to 3 s is no longer kept out. The first attempt judged the
good spell from when the next lateness began, and the simulation refuted it at seed 11: a node remembers only 2 s
of the pace, so a long outage passed for a good spell. Only a report that is on time clears a debt.

**That separate threads are enough to keep leases ahead of data.** They are not when the processors are all
taken. With 112 of 450 agents restarted at once on 12 cores, each replaying its backlog, the nodes' lease
threads got a fair share, which was too little: 6.6% of healthy checks were refused and the p99 wait was 1,678 ms.
Three changes together brought that to no refusal and 80 ms (one run each): a cache joins the ranges that are
waiting into one, so that catching up happens on a spare thread; spare threads run at nice 10 ([no longer](bursts.md#long-slices-in-place-of-a-low-priority)); and a node asks
for nice -10, which it gets only if it is allowed to. We did not measure the three apart.

**That a bound on memory is back-pressure enough.** A cache that falls 2 s behind must refuse (N2), however
politely its queue is bounded. So the changes that a node admits at once shrink as the fleet grows.

**That a lossy network shows as most caches being late.** On 20 machines with 1% of packets lost each way, one or
two healthy servers of 300 were fenced out in each run (0 to 111 refusals in 100,000, with a 500 ms lease). Commit
`9a242cc` forgave half a lease of each spell whenever most of the fleet had been late lately. Two more runs
refused 0 to 66 in 100,000, so it did not clearly help, and it was removed. The causes lay
[in TCP's timers](packet-loss.md).

## A restarted agent leaves for its predecessor

A killed agent's workers go on answering until its deadline, so writes must wait its lease out. But its successor
holds the region's lock, which proves the writer dead, and can zero the deadline itself. It then tells the nodes
that the old incarnation has left, and the wait is only as long as the restart.

## Flap damping on a stable identity

The rules above are many: a penalty for each incarnation, another for its pauses, a third for the server's name, inheritance, and exceptions for siblings.
We tried to replace them with one decaying penalty for each *slot*, which is a server's name and a number that outlives a crash. The tests' limits, timing,
workloads and seeds stayed as they were, and the harnesses passed a slot in each request.

A program searched the weights, the threshold, the cap and the rate of decay, by random starts and hill climbing, against the 17 scenarios of
`tests/protocol/suppression.rs` (with 4 healthy peers instead of 40, for speed) and the 3 unit tests of lateness. All figures are measured.

| Variant | Settings tried | Fewest of the 20 failed | Which |
| --- | --- | --- | --- |
| One number, linear decay | 2,639 | 2 | frequent hiccups keep a cache out; an agent that crashes every few seconds |
| One number, exponential decay | 2,389 | 3 | a feeder that fails after a bad spell; a pause that has been judged; a cache that is late but was running. Or all 3 of lateness |
| Two numbers that only decay, linear or exponential | 2,420 | 1 | frequent hiccups keep a cache out |
| Two numbers, and 2 good seconds clear lateness | 2,797 | 0 | |

**One number cannot do it, even for lateness alone.** Of 291,600 settings on a grid, for each kind of decay, none passed the 3 tests of lateness. Being late for 150 ms
of every second must add up, so the penalty has to decay slowly. A feeder that fails 4.6 s after a bad spell must find it gone, so it has to decay fast.
Clearing lateness after 2 good seconds does both, and a crash loop must survive that clearing, so it needs a second number.

**Two numbers on a slot take 262 lines instead of 474**, without unit tests. A cache that has been late for 750 ms in all is suppressed until it has kept up for 2 s.
A crash or a pause adds 4 to 10 s to a penalty, which falls by 1 s each second. A cache is also suppressed while that penalty is above 16 s, but never past 4.5 s from
the start of its last fault. A node no longer looks for silence: a fault is charged when the cache reports a pause, when it leaves while late, or when a new process
turns up in a slot whose last cache never left.

The simulation refuted two drafts:

- **66 of 30,000 seeds.** A pause was charged only for the part in which the cache was late, which is next to nothing on a 100 ms lease (62 seeds). And a cache that was cut off and
  then reloaded paid for the pause and again for leaving, which broke promise 18 (4 seeds).
- **1 of 30,000 seeds** (6680). A healthy cache whose feeder lagged reloaded four times in 1.5 s, and paid 4 s for each, even for an incarnation that lived for 3 ms. Now an
  incarnation pays for leaving only if it has itself been late for over 62.5 ms. A node still cannot tell such a reload from a crash when the cache leaves.

The third draft passes all 30,000 seeds and the 20 scenarios. **We still kept the old rules**, behind the `Policy` trait. The draft is commit `2ab0384`. It lost for 3 reasons:

- **It believes the cache.** The slot and the age of the process are the cache's own word, and the node no longer looks for silence. A server that invents incarnations and claims an old
  process is never suppressed, and delays every write. The old rules suppress it within 15 incarnations (`a_server_that_invents_incarnations_and_claims_an_old_process_stops_delaying_writes`).
- **It passes the tests only once their harnesses hand out slots**, and a real private cache has no safe way to get one (below).
- **It promises less.** A cache that is cut off from only some nodes is charged just for lateness.

`inforce-lab verify` and the benchmarks were never run against it.

**A real private cache has no slot.** It could take the lowest number for which it can bind an abstract Unix socket named after its certificate and that number.
The kernel frees the name when the process dies, so the successor gets the same slot, and no folder is needed. Containers that share a certificate but not a network
namespace would have to be given their slots. Caches that share a slot add up each other's faults.


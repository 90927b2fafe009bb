# Which caches lose their leases, and who gets the processor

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

## Wrong guesses

**That a cache's lateness is its own.** `inforce verify` delayed one node's links by 150 ms, and a healthy cache
that it fed was fenced out for 3 s. The cache could not see the trouble, since data kept arriving, and the
other nodes could not see the cause. Now a node that charges a cache says so in its lease reply, and the cache
tries another feeder while it owes only a sixth of its limit.

**That a debt could outlast its probation.** A cache came back from 3 s of probation still owing nearly its limit,
which took 24 s to forgive. `inforce verify` deafened a node just then, and the cache was fenced out again, until
about 7 s after its own fault. A debt that old protects nobody, since a cache that has kept up for a probation holds
leases either way. Now it is cleared, and the probation is 2 s, so that two in a row fit into the promised 5 s.
The price: a server that flaps with good spells of 2 to 3 s is no longer kept out. The first attempt judged the
good spell from when the next lateness began, and the simulation refuted it at seed 11: a node remembers only 2 s
of the pace, so a long outage passed for a good spell. Only a report that is on time clears a debt.

**That separate threads are enough to keep leases ahead of data.** They are not when the processors are all
taken. With 112 of 450 agents restarted at once on 12 cores, each replaying its backlog, the nodes' lease
threads got a fair share, which was too little: 6.6% of healthy checks were refused and the p99 wait was 1,678 ms.
Three changes together brought that to no refusal and 80 ms (one run each): a cache joins the ranges that are
waiting into one, so that catching up happens on a spare thread; spare threads run at nice 10; and a node asks
for nice -10, which it gets only if it is allowed to. We did not measure the three apart.

**That a bound on memory is back-pressure enough.** A cache that falls 2 s behind must refuse (N2), however
politely its queue is bounded. So the changes that a node admits at once shrink as the fleet grows.

**That a lossy network shows as most caches being late.** On 20 machines with 1% of packets lost each way, one or
two healthy servers of 300 were fenced out in each run (0 to 111 refusals in 100,000, with a 500 ms lease). Commit
`9a242cc` forgave half a lease of each spell whenever most of the fleet had been late lately. Two more runs
refused 0 to 66 in 100,000, so it did not clearly help, and it was removed. A 1 s lease refused nothing on that
network, and is the answer for now.

## A restarted agent leaves for its predecessor

A killed agent's workers go on answering until its deadline, so writes must wait its lease out. But its successor
holds the region's lock, which proves the writer dead, and can zero the deadline itself. It then tells the nodes
that the old incarnation has left, and the wait is only as long as the restart.

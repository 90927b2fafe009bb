# Simulating the production protocol

**Decision.** The product's own lease protocol runs in a deterministic simulation, in which one seed decides every fault. After each step a judge asks
whether any check could be stale. Raft is not simulated: its committed log is taken as given.

**Status: stands.** [The log of runs](runs/fault-test-runs.md#the-simulation) has the later runs of a million seeds.

## The problem

[The design study](design-study.md#the-lease-rules) checked a model of the lease rules exhaustively. That says
nothing about the code, and the model left out clock drift, restored histories and all of the policy:
choosing a feeder, fencing out slow caches, reloading. Real processes cover those, but a few hundred
faults in a run of minutes will not hit a race that needs three of them within a millisecond.

So `lab/sim` runs the product's own `Grantor`, `Collector`, `Window`, `Rosters`, `History` and `Replica`
from one seed. A seed is about 12 simulated seconds and 15,000 steps, and takes about 15 ms. Every
figure here was measured on a machine that was busy with other work. The counts are in
[docs/testing.md](../docs/testing.md).

## Decisions

**Consensus is given.** The log is one committed list, which each node learns as late as the seed likes,
and a node starts from any snapshot that anyone ever saved. That allows more than Raft would: entries
commit even while every node is down. Running the real Raft would have needed a simulated async runtime,
and would have shown fewer orders of events to the leases, not more. The price is that the simulation
says almost nothing about durability.

**The judge does not wait for a check.** A stale answer needs a worker to look during a window that may
be microseconds long. So after every step the judge asks of every region, abandoned ones included, whether
a check that began now would be stale. It also collects each vouch the instant that it is made, so it
counts a write as acknowledged sooner than any node could. And whenever a deadline is published it must be
backed, in true time, by leases that a majority really granted. That last rule fires before any write is
involved: a drift allowance one part in a hundred too small fails the very first seed.

**Rates come from the seed.** Each run leaves about half of the kinds of fault out and makes a quarter of
them four times as common. A cluster that suffers everything at once acknowledges little, and a write that is
never acknowledged cannot be missed.

**Two kinds of state.** Nine seeds in ten carry one word of bits, which is enough to show a change skipped
or undone. The tenth runs the real ledger, deltas, snapshots and index, with every op, on a hospital of 15
names, whose ids are reused all the time. After each range, all 120 possible checks are compared with a plain model.

**Weakenings are edits to a copy.** Conditional compilation would have put 25 wrong branches into the
files that most need to be read, one flag away from a release. Patch files break whenever a nearby line
changes. A find-and-replace that ignores white space breaks only when its own line does, and a test
says so at once. Those in the protocol must be caught by the simulation itself, although a script or a
reference model catches many of them too: the point is to measure the simulation.

## A million by one command

Threads ran a batch far more slowly than as many processes did. We blamed the allocator, but `strace` showed the real index: each load maps 32 GiB of address
space and a page that forks wipe, and starts threads. That came to about 70 changes of the address space for each seed, and each makes the other threads
wait or interrupts them. Regions on the heap would have avoided that, but then the simulation would not run the index that we ship. So the command gives each 50 seeds to a process.

| 12,000 seeds on 12 idle cores, twice | seconds | processor seconds | in the kernel | times that a thread had to wait |
| --- | --- | --- | --- | --- |
| threads | 29.9, 28.8 | 238, 234 | 36, 36 | 410,318, 420,524 |
| **processes** | 16.0, 15.8 | 176, 173 | 11, 11 | 24,427, 23,803 |

At that pace a million take 22 minutes. The ordinary test run keeps to threads, and a test holds both ways to the same counts.

## What it found

No stale answer. It found five ways to be stuck or slow, all in the policy that the model had left out. They
are in [bugs-found.md](runs/bugs-found.md). Four came within the first 8,000 seeds, and one of those hid another: a cache that
reloaded shed its probation, and so was back in time, however slow it had been to leave a dead feed. The fifth,
half a fix of the same bug, came at seed 126,493.

A million seeds were begun three times. The first run stopped at a mistake in the judge, and the second at that fifth
bug. The third had one failure, seed 899,003. A cache with a 2 s lease left a lagging feeder, reloaded from that same
node, and was fenced out. It answered again 5.01 s after it first left, against a limit of 5. The probation had by then
been cut from 3 s to 2 s for another reason, and the seed passes with it. The million has not been run again.

## What was wrong with the tests

- The first model never closed a feed link. Caches went on being fed by nodes that they had left, never
  noticed that their chosen feeder was dead, and failed to recover.
- The 2 s bound was judged on a node that had just woken from a pause, one step before its overdue timer.
- The lagging feeder's drill started its clock when the node stalled, not at the first write that the node
  missed. It now makes that write itself, with the same limit.
- Three seeds in about 46,000 reported a stale answer. In each, a worker was paused inside a check for so
  long that the cluster was restored to before the change that the check had to reflect. It then answered,
  rightly, from the new history. The judge now excuses exactly that.
- The first run of a million seeds stopped at seed 762,693, with a cache that answered "from 11, which lacks
  the change at 11". A restore had dropped an election's blank entry, and the next election, in a term that
  repeated, wrote the same entry again. The product's hashes rightly called them one entry, and the judge
  called them two. It now compares their authors in full.
- The modelled node surveyed the fleet every 25 ms to save steps, and the real one does every 10. The wait for a
  survey counts as the fleet's own slowness, so a slow cache on a 100 ms lease was sometimes fenced out late.
  With every seed made that drill, 7 of about 9,200 failed at 25 ms and none of 20,000 at 10. They now share the constant.
- "A grant not atomic with vouching" survived at first. The edit recorded the lease just after the next call to
  vouch, which always comes at the same instant and so has nothing new to say. The edit was harmless, not
  the simulation blind. With the record put off until the next survey, seed 3 fails.

## Limits

- The drivers in `crates/node` and `crates/cache` are modelled, not run, and so are a check's three
  steps. Their mistakes are for loom, the cluster tests and `inforce-lab verify`.
- Its restore keeps a prefix of the old history, as when every disk is rolled back. `inforce restore` shares
  nothing with the old history, which is the easier case, and is tested on a real cluster.
- At most 5 caches and 7 nodes. Nothing here says how the pace behaves in a fleet of 1,200.
- The hardest weakening to catch is a roster change reported before the deadline is lowered, which failed at
  seed 1,347. The next failed at seed 136, and most fail by seed 10. A script covers it as well.
- A cache that reloads may take its snapshot from a node that lags, and then has to reload again.
- An agent that crashes less often than about every four seconds, or never catches up in between,
  [cannot be kept out](fencing.md#a-server-that-fails-again-and-again), and costs a write up to a lease each time.

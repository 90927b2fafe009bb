# Leases from a majority, not from the leader

**Decision.** A cache may answer only while it holds leases from a majority of the nodes, whichever of them leads. A write is acknowledged once a
majority vouches that every cache has applied it or has run out of lease. An election therefore refuses no check, and a lease can be shorter than an
election.

**Status: stands.**

## The problem

A write must wait for every cache that might still answer from before it. A cache that has fallen silent
can only be waited out, so the lease's length *is* the administrator's worst wait. With 1,200 servers one
is nearly always silent, which makes it the p99 as well. [The design study](design-study.md#the-bare-work)
simulated one cache falling silent each second, for a median of 1 s (its figures, not ours):

| lease | writes delayed | p50 | p99 |
| --- | --- | --- | --- |
| 2 s | 64% | 361 ms | 1,822 ms |
| 500 ms | 31% | 0 | 440 ms |
| 250 ms | 18% | 0 | 211 ms |

So the question is what keeps a lease from being short.

## The options

**The leader grants.** This is Chubby's way and etcd's, and one renewal a cache is cheaper than three.
But an election stops renewals. The same study measured 260 to 600 ms without a leader after a kill,
so the lease must be longer than that, with slack, or every election refuses every check in the
hospital. A new leader must also assume that its predecessor granted leases up to the last moment, and
wait one out before it acknowledges anything. And a deposed leader that does not know it yet keeps
granting: etcd has had exactly that bug, with a leader stuck in fsync.

**Leases in the log.** They survive an election, but 1,200 caches renewing eight times a second would
be twenty times the real write load, each with an fsync, and an election still stops them.

**A majority grants, whoever leads.** A cache needs usable leases from a majority and a write needs
vouches from a majority, so one node has seen both. Nothing in that mentions a leader. It costs a
renewal to each node, and a node that restarts must keep from vouching for 2 s, which the others cover.

We built only the last. The first cannot meet "no refused check when the leader dies" at any lease
below an election's length, so there was nothing to measure it against; [benchmark-runs.md](runs/benchmark-runs.md) has the
run in which the leader is killed at peak.

## What we took from earlier work

- Gray and Cheriton: a write waits for each holder's consent or expiry, and short terms give most of
  the benefit. Volume leases: one lease for a whole prefix of the log, not one for each object.
- Chubby puts progress and renewal in one message. Our lease request is a report too.
- Megastore's coordinator could keep its locks while hearing no writer, and then block writes until a
  person removed it. Hence the last term of N2: a renewal cannot hold a write for more than 2 s.
- etcd's leasing client counts from the reply's arrival. A reply can be arbitrarily late, so we count
  from the request (C2). chrony may slew a clock by 8%, and Linux allows 10%: hence 88%, not 99%.
- FaRM keeps leases of milliseconds alive by keeping them off every busy queue. Hence separate links and threads.
- Zanzibar's zookies and SpiceDB's ZedTokens let a caller demand freshness. A dismissed contractor
  presents no token, so ours must be fresh without one. We keep tokens for the one gap that is left: two
  servers may disagree about a change that has not been acknowledged yet.

## What it leaves

Behind a one-way partition, a cache can send but receives nothing. It can be granted one more lease after the cut, since it has only one
request outstanding. A write can then wait a lease and a quarter, and never more than 2 s. Raising the
floor for such a cache would close that gap, but a node cannot tell it from a healthy cache that is
still receiving a burst, and that one would have to refuse. We chose the longer wait over a refused check.
Later we closed most of it by [shortening the lease instead](fencing.md#a-one-way-partition).

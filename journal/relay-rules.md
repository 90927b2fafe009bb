# The rules of a relay, on machines that pause

**Decision.** A relay that trusts its clock follows T1 to T8 below. One that trusts no clock also needs T9 to T11, of which the last two were not in the plan.

**Status: checked in [a model](../lab/models/src/relays.rs), and built as [the lease tree](lease-tree.md), with T9 to T11.**

## The problem

Every node works for every cache, so 9,600 caches wait about 1 s at p99. The plan is a tree: only relays hold leases from the nodes, and a cache holds a short one from a relay.
T1 to T8 had been argued for clocks that keep running. But a relay can be [paused or reverted](../docs/virtual-machines.md) like any server.
The guess was that T9 and fresh nonces would cover that. Nobody had checked it.

## The rules

| rule | a relay |
| --- | --- |
| T1 | grants a floor and an end only if a cache at that floor, with the relay's own leases, could answer until that end. So it counts the roster at the floor |
| T2 | records a lease before it replies, and grants no floor below its last report |
| T3 | reports a position once each cache has reported it, or holds no running lease with a lower floor |
| T4 | lets no cache's report carry a lease across a change of roster |
| T5 | is a new incarnation, without leases, after every start |
| T6 | waits out what it has granted before it leaves, and never grants again |
| T7 | may add to a reply the time for which it held the request, since the cache counts from when it asked |
| T8 | serves checks that keep their first reading of the clock. That is built, as K1 |
| T9 | if it trusts no clock, grants only from leases that it asked for after the cache's request arrived, and adds nothing to their length |
| T10 | draws a nonce for each such request, and records the cache's lease **before it asks** |
| T11 | names nonces in its reports and when it leaves. A node releases only the leases that it granted to those |

## What the model found

**T9 is enough for pauses, and not for reverts.** A revert is a restart that keeps the incarnation, and T5 forbids just that. There are two ways to a stale answer, each of 10 steps, in which no nonce is repeated.

1. A snapshot is taken, the relay reports position 1, and it is reverted. It asks again, gets floor 0, and passes that on. The nodes still credit it with position 1, so they vouch at once. T11 closes this.
2. A snapshot is taken while the nodes' replies are in memory. The relay grants, is reverted, has no record of the grant, and reports. T10 closes this: every copy of the machine that knows the nonce also has the record.

| option for a relay that trusts no clock | verdict | what it costs |
| --- | --- | --- |
| Trust the clock anyway | stale in 10 steps | |
| T9 with numbered requests | stale in 10 steps | |
| T9 with nonces | stale in 10 steps, as above | |
| **T9 to T11** | safe | Nodes keep a relay's leases by nonce. Each renewal of a cache crosses to the nodes. |
| T9 with nonces, and only empty leases | safe | Nothing is recorded or reported, but every check behind the relay crosses to the nodes, even on a server whose clock is steady. |

The last is much the simpler, and loses nothing where the servers trust no clock either. Build it first, and T10 and T11 only if steady servers behind such relays turn out to matter.

## What was searched

`cargo test -p inforce-models relays -- --nocapture` prints these figures, and a shortest trace for each of 19 mutants. In every scope a check of the last position can be answered.

| nodes | positions | longest lease, in ticks | what can happen | states |
| --- | --- | --- | --- | --- |
| 3 | 2 | 2 | the relay leaves, as in every scope | 1,140,051 |
| 3 | 2 | 1 | it restarts | 2,423,371 |
| 1 | 3 | 2 | it restarts | 1,226,235 |
| 1, replaced by another | 3 | 1 | | 431,333 |
| 1, replaced by another | 3 | 1 | it pauses | 555,799 |
| 3 | 2 | 2 | it pauses | 1,744,508 |
| 3 | 2 | 2 | the cache pauses | 1,354,514 |
| 1 | 2 | 2 | the relay pauses and is reverted | 264,139 |
| 1 | 2 | 2 | the same, and the cache pauses | 342,964 |
| 3 | 2 | 0 | the relay pauses and is reverted | 37,336 |

Replacing one node of three was abandoned without a verdict, since it was still growing after a minute. Clearing what no later step reads halved the other scopes.
The model has no drift, histories, expiry or second lease from one node, and it assumes that a reverted machine draws new nonces. Those are for the simulation, once relays exist.

# Witnesses

**Decision:** at a site whose operator says that its relays are on separate hosts, a server that trusts no clock counts its leases on those relays' clocks, and each check reads two of them. **Status:** stands. The rules are [Q1 to Q5](../docs/rules.md#witnesses).

## The problem

A check that [asks the nodes](asking-the-nodes.md) takes a round trip to them. At 85 ms, [release 0.3](baseline-0.3.md#checks-without-a-clock) took 122 ms at p99, and made 1 in 22 of the checks that were due.

No rule can cure that for free. Pause a whole site, let the nodes wait out its leases and acknowledge a write, and resume it: nothing within the site can tell. So quick checks there need an assumption, and the operator must be asked for it.

## Why it holds

**The relays trust no clock either, and need none.** A relay grants only from leases that it asked the nodes for after the cache's request arrived (T9), and has the record in every copy of itself that could use them (T10). It waits the lease out by its own clock, which a pause only slows.
So a lease of length L protects the server for L of real time from the request, whatever happens to the relay. Being a witness adds nothing to what a relay grants, and it need not be the server's home, hold a lease or follow the log.

**A pause.** The stamp was read before the request, and the check's reading after the check began. If that witness ran throughout, the check began within the lease. If the server ran throughout, its own deadline shows the same.
For a stale answer, the server and both witnesses must each have run for less than L since the request. So all three stood still within the same 2 s.

**A revert.** A reverted server may be within its lease in real time, but its relay credits it with reports from the run that was undone. So it must notice, and it does because a witness that ran on seems to leap.
One reply may have been under way at the snapshot, and take a step of up to 88 ms. The next reading is from at least 200 ms after the snapshot, which is over 176 ms on a slow clock, and so is out of step.

**The first name.** A snapshot may be older than the first reading, and then nothing leaps. So a cache trusts only readings from before it drew its incarnation. Every start therefore takes a second name, a few milliseconds after its first links.

**Histories, holds and rosters** need no rule of their own, since a bound only ever shortens a lease that the cache has by the other rules. The one trap was H7. It withholds later deadlines, but after a pause the old deadline has not passed, and new leases would have moved the bounds. So there is no warrant during a roll call.

## The options

| option | why it lost, or what it costs |
| --- | --- |
| **Witnesses tell the time** | 150 datagrams a second for each server, and new links whenever an agent stalls for about 70 ms. |
| Each relay says "by my clock I hold leases, and my floor is F", and two must agree | It needs no stamps, no steps and no new names, and no assumption about young reverts. But a relay's floor follows its own caches, so a server that follows another would often wait for its next turn, and for a whole move when its home froze. The relays would have to link to each other and hold their reports back. Not built. |
| Witnesses remember each server's last report | That would catch every revert, but each report would wait for two more datagrams. |
| Rule out a revert by an old link that still works, and keep the name | The run that was undone may have opened other links, and reported on those. |
| Short leases for the cache, capped by the relay's long one | Writes would wait 25 ms for a frozen server, and not 4 round trips. But a reverted relay forgets the short record, which is what T10 is there to prevent. |

The first design kept 8 rounds of readings under way. One is enough, since a witness that takes over 20 ms is of no use, and it leaves late replies no way to carry a cache across a revert.
It also left a silent witness trusted. One that was reverted hours later, to a snapshot of the same moment as the server's, would have been in step.

## A new name can keep a server down

At first a cache took a new name whenever it had lost its witnesses, up to once a second. Under QEMU, on one emulated core of a crowded machine, a guest then refused checks for over a minute. Its handshakes stalled it, and each new name cut off those of the last.
Now a name is kept until it has had leases for 0.5 s, and twice as long after each loss that follows within 5 s, up to a minute. Meanwhile checks ask the nodes, which needs no new name.
`verify` then found a server that was still without its witnesses 11 s after it had stopped flapping. So the wait passes 4 s only while names fail before any witness has counted under them.

[A new name now keeps the deadline and the links](late-proofs.md#losing-the-witnesses), and these waits are shorter.

## Where the operator's word is kept

| place | why it lost |
| --- | --- |
| a flag of the agent | Whoever runs one server could make it, and a copied file would carry it to another site. |
| a flag of the relay | A relay that is moved keeps it. |
| an entry in the log | It needs a new edition, and a restore would undo a retraction. |
| **a name in each relay's certificate** | Only the authority can sign it, since a node's issuer is confined to `cache.inforce`. `setup` asks again whenever such a site gets a new relay or host. |

**On one machine** all relays have one boot id, and the rule counts them as one. A switch that turned the rule off would have been a switch in production too. So `up` and the laboratory put another name into their relays' certificates, which `setup` never does.
A relay with that name makes up a boot id, and only while it listens on loopback and all its seeds are there. That is sound as well as convenient: the nodes share its kernel, so their waits stop whenever it does. The server's rule is the same in both cases.

## Figures

`INFORCE_CLOCK=none inforce-lab bench steady relay-frozen storm --sites 1 --distances 85ms --separate-hosts`, with 1,667 checks a second on each server and 500 writes. Each row is one run of 8 s, in an optimized test build.
All processes shared 4 cores, on a machine whose other work had a load of about 90. Times are the call's, in ms. No answer was stale, and no healthy server refused.

| servers, distance | proof | scenario | p50 | p99 | checks made |
| --- | --- | --- | --- | --- | --- |
| 3, 85 ms | the nodes | steady | 92 | 97 | 5% |
| 3, 85 ms | witnesses | steady | 0.032 | 2.5 | all |
| 3, 85 ms | witnesses | one frozen for 3 s | 0.031 | 2.8 | all |
| 4, 85 ms | witnesses | steady | 0.33 | 6.6 | all |
| 4, 85 ms | witnesses | storm | 0.66 | 7.3 | all |
| 4, 150 ms | witnesses | steady | 0.055 | 3.8 | all |
| 4, 150 ms | witnesses | one frozen for 3 s | 0.055 | 4.2 | all |

**These runs do not show the target of 1 ms at p99.** The tail does not grow with the distance, and is about what a wait for a core took there, but only an idle machine can settle that.
In the storm, writes took 502 ms at p99 with witnesses and 736 ms without, in one run each. Both are mostly a frozen server's lease, which behind such a relay lasts over 4 round trips.

## What was checked

- **The simulation's scene `witnesses`** runs the real cache and relays. It pauses and reverts a server, a server with one witness, and any witnesses alone, among lost, repeated and late datagrams, restores and changes of roster. Some seeds have holds, and some two witnesses on one kernel.
  After every step it asks whether any check could be proved at that moment, and holds that to promise 2. A test pauses the server with two witnesses, and demands stale answers.
- **Real guests under QEMU** are paused and reverted, alone and with one witness. No answer was stale. A guest with two witnesses that pretended to be apart did allow what had been revoked, as it should.
  That test is not kept: in a second run, on one emulated core of a crowded machine, the guest held its witnesses too seldom for any of 20 pauses to show it. No test pauses a real witness by itself.
- **Each mutant** breaks one clause. The one that lets an unusable lease move the bounds survived at first: the test's cache was so far behind that it was granted only empty leases.

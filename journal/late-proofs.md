# Late proofs and lost witnesses

**Decision.** Lateness must cause no more work. A check that waits sleeps until its own round, a process hedges later when replies are late, and a request keeps its proof through a wait. A cache regains [its witnesses](witnesses.md) on its open links, and its checks never fall on the nodes.

**Status: stands.** The rules that changed are [Q3, Q5](../docs/rules.md#witnesses) and [Q7](../docs/rules-servers.md#a-proof). [The runs](runs/late-proofs.md) have every figure.

## The collapse of 1,200 servers

With [own proofs](own-proofs.md), 1,200 servers on 32 cores [collapsed](runs/new-loop-and-storage.md#proofs-for-1200-servers-on-one-machine): writes took 15 to 23 s at p99, and healthy servers refused. So did 225 servers on 6 cores, where a scenario of 10 s had not ended after 90.

A profile there gave the workers 65% of the time and the responders 2%. Sending was 2% of all time. The workers' time went to switching threads and to the functions that wait, whose code is cold after each sleep. So the cost was the number of wake-ups, and four things raised that when answers were late.

| what grew with lateness | now |
| --- | --- |
| A check that waited for a round woke every 20 ms, whatever its own gaps were. That is up to 480,000 times a second for 9,600 workers. | The round or the end of the lease wakes it. It looks for late replies after 3 times its age. |
| Every confirmed round woke all waiting checks, also those that needed a later one. | They sleep on one of the futex's 32 bits, by their round. Old SDKs and old agents use all bits. |
| A proof hedged after 0.25 ms, then looked every 0.5 ms, and called for a round after 3 ms. | Each late proof doubles what its socket adds to those times, up to 16 ms, and each prompt one takes an eighth off. So about one in six hedges. |
| After 1 s, each of a request's 41 checks made its own proof. | That second starts again after a wait of over 0.1 s. |

Together they end the collapse: writes took 529 ms at p99, as in 0.3, and no check was refused. **We did not time the four apart.** The profile points to the first two. The last cannot have begun it, since it needs a wait of 1 s.
With the responder's change below, writes took 55 and 144 ms in two runs, and a call 7 and 210 ms. The machine is still nearly full. With steady clocks, the same fleet takes 17 of the 32 cores.

## Losing the witnesses

On 35 virtual machines whose hosts withheld up to two thirds of their cores, 2,000 servers with witnesses refused 14,130 healthy checks in 12 s. An agent that had stalled took a new name, which zeroed its deadline and cost two handshakes with each relay. Meanwhile its checks sent their datagrams to the nodes, as did every check whose witnesses were 3 ms late.

| option | verdict |
| --- | --- |
| Tell a stall from a revert by the server's own clock. | Some hypervisors set a reverted guest's clock forward, and the two then look alike. |
| Keep the name, and catch up with all that the undone run may have reported. | Those reports may still be on their way, on links that the cache has forgotten. |
| Keep the deadline, and dial again. | No check is refused, but the handshakes remain. |
| **Keep the deadline and the links.** | Chosen. Only the warrant rests on a name. Each link carries the old name's leaving and then the new name's request, so no write waits either. A relay of 0.3 closes such a link, and is dialled as before. |

After a real revert the links are dead, and are replaced like any other. A name now lasts for 0.25 s at least, and longer only while names end before a witness has counted.
**A server with two witnesses tells its workers of no node.** A check that they cannot prove waits for a round, which crosses the same line, and which a relay makes once for all its servers. The same fleet then refused 1 check, in one run on other hosts.

A witness of 200 servers gets about 40,000 datagrams a second, and one of 8 cores began to thin at 32,000. A site's relay now takes four times as many for each core. It also measures them over 1 s, since it had taken the checks that a lapse held back for a flood, and sent them across the line.

**What remains.** Leases with witnesses were about 95 ms there, against 30 with steady clocks, and writes wait for them. Of that, 28 ms is the age of the stamps. Counting a stamp on by the server's own clock from when its reply arrived would save most of it, but changes Q2, and was not tried.
Each agent also spends about 1% of a core on its 150 readings a second. A server with holds still counts as silent for 2 s after each new name.

## CPU time for a proof

**The target of 90 µs is out of reach.** With steady clocks and no proofs at all, the same benchmark takes 72 µs a check, for its writes and for waking a worker before each check. [A bare exchange of datagrams](own-proofs.md#the-least-that-it-can-cost) adds 60 on busy cores, and more on idle ones, where waking a thread interrupts another virtual core.

| 50 servers | µs a check | a call's p99, ms |
| --- | --- | --- |
| 4 threads wait on a node's socket | 257, 256 | 0.79, 0.75 |
| 1 thread | 194, 197 | **7.3, 7.1**, with 93% of the checks made |
| 2 threads | 212 | 0.62 |
| 2 threads, which look for 30 µs before they sleep | 204 | 0.56 |
| **2 threads, and 2 more for a backlog** | 214, 210, 205 | 3.0, 0.62, 0.56 |
| the same, looking for 30 µs while requests are frequent | 210, 203, 212 | 0.66, 0.59, 0.62 |

Our guess that one thread would be best was wrong: it answers only 55,000 a second, since each reply wakes a worker. So two threads wait on the socket, and two more are woken only for a backlog. Looking before they sleep seemed to gain in one run, and gained nothing in three more, so it is [only a patch](attempts/responder-lingers.patch).

We did not build three other ideas, because of what a trace of 8 servers showed. A check polled 1.2 times, so **one wake-up for both replies** saves at most a sixth of one. Looking up the route was under 1% of the time, which is what **a connected socket** saves, and that would not take a reply from another address.
**`recvmmsg` and `sendmmsg`** save only entries to the kernel, while the time is in waking the receiver, and a thread found under 1.5 requests for each sleep.

# What a failure costs with distant sites

**Decision.** A follower opens a failover's connections while its leader is only late. A distant relay's lease has one margin for a lost packet and a stall, and not one for each.

**Status: stands.** [The performance page](../docs/performance.md#distant-sites) has the present figures and the method.

## The problem

With 5 nodes 10 ms apart and sites at 20, 85 and 150 ms, a calm write takes 200 ms. No failure should take it past 600, and the first run of that layout did so in 6 scenarios of 8.
Each cell is one run's longest wait in ms, with 60 agents on 8 cores of a shared machine. No run refused a check.

| failure | at first | with spare connections, and a margin of 115 ms | and with no turn for a lost node |
| --- | --- | --- | --- |
| the farthest relay is killed; frozen | 657; 607 | 497; 516 | |
| a follower is killed; frozen | 239; 230 | | |
| the leader is killed; frozen | 1,120; 680 | 497; 592 | |
| it and another node are killed | 1,179 | 807 | 649, 657 |
| both are frozen | 701 | 747 | 1,013, 563 |

## Elections

A dead leader cost more than a frozen one. Its proxy accepts connections, so the followers spent 100 ms after each hang-up in looking for a refusal, and only then began to count its silence. They now do both at once.

The nodes' logs then showed a term without a winner. Followers campaign 40 ms apart, which is plenty on one machine. But Raft dials anew for the pre-vote and again for the vote, and at 10 ms each dial takes about as long as that gap.

| option | verdict |
| --- | --- |
| A wider gap | Not built. Every failover pays for it, and still dials 4 times in a row. |
| Standing connections between all nodes | Not built. An idle connection can be dead without a sign, just when it is needed. |
| **Dial once the leader is late** | The dials fall within the 200 ms of silence. Each election in the second run took one term and about 30 ms. |

The loss of 2 nodes still misses the target in 3 runs of 4. We guess that the client is the cause, since it needs up to 250 ms for each silent node in its list, but have not shown it.

With 1,200 agents on an idle machine, freezing both cost 979 and 1,266 ms. A third such run was still in that scenario when its 80 s ran out, some 30 s later than the others had ended. Its logs were not kept.
We could not make that happen again. With 150 agents on 8 cores of a shared machine, 16 such scenarios in a row took 11 s each, refused nothing, and had longest waits of 576 to 1,161 ms.
By reading, the benchmark cannot hang there, but it can wait without a word: 120 s for a write, 60 s for verdicts, 300 s for a silent worker and 20 s for refusals to end. Any of the first three would have failed the run, so a fault in the product is not ruled out.

An earlier check had seen writes wait 4.3 s with 5 nodes on delayed links. No run that finished came near that, and we did not repeat that check's own scene. Split votes would explain it, since they grow likelier with the delay.

## A relay's lease

A relay at 150 ms asked for 190 ms beyond what its renewals need: 40 for a stall, and a round trip for a lost packet.

| margin | result |
| --- | --- |
| 40 ms and half a round trip | A near relay that was cut off lost its caches 0.16 ms too late, in the protocol's tests. |
| 40 ms and at most 75 more | At 1,000 ms, checks waited when a relay froze. |
| **a round trip and 40 ms nearby, and only the round trip from 80 ms on** | It passes both, and shortens the lease at 150 ms by 45 ms. |

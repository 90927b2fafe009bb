# Checks without a clock, for 0.4

A tester who had written none of it tried to break [own proofs](../own-proofs.md) and [witnesses](../witnesses.md) (Q1 to Q7) on real processes, for about 15 minutes. The builds were from shortly before `e54d61be`, on 3 cores of a crowded machine, with 3 nodes and 1 server.
**No answer was stale.** One kind of needless refusal is open.

## How a server was paused

Its agent and workers were frozen, and a preloaded library took the pause off their boot clock and wall clock. A question was queued after the acknowledgement, and the workers woke before the agent. As a control, a server that was wrongly declared `steady` then allowed what had been revoked.
Each scene ran with proofs by the nodes, by a steady relay, and by witnesses. One of the 3 witnesses was paused with the server. The last two rows differ as they say.

| tried | what the checks got |
| --- | --- |
| A revocation during the pause, and a grant that expired 10 or 300 ms before its end | denials and refusals |
| One node lagged, and one that had vouched was frozen, emptied or rolled back | denials |
| The relays were frozen or restarted, or one was revoked | denials and refusals |
| 2 nodes of 3 were replaced without hearing of it, and then they alone were awake | refusals, then denials |
| A backup was restored at the same addresses | refusals, then denials |
| The server's own certificate was revoked | only refusals |
| 1 minute each with nodes and with witnesses: 87 pauses of the server alone, amid kills, freezes and 3,100 revocations. The workers were a new one, one of 0.3, and 3 threads of the C library beside 2,450 forked children. | 150,000 denials, and nothing else |
| A node under QEMU was reverted to before its vouch, with datagrams reaching it. The other voucher was frozen, the third node lagged, and the server was paused. 3 times. | only refusals, until the other voucher woke |

Ten earlier scripts on pauses, restores and expiries passed, 8 of them with `--clock none` and 2 with real guests. The one that reverts a node while another is stopped could not set its scene, with 0.3 either: a write found no leader.

## Open: a new name refuses checks that may not wait

With witnesses, a check with `--wait 0s` gets `no_majority` or `catching_up` on a healthy server whenever its cache takes a new name (Q5). These are the refusals in 2 runs, at about one check in 4 ms.

| event | refused |
| --- | --- |
| One node or one relay froze or died, or all 3 relays died | 0, 0 |
| 2 relays stalled for 120 ms | 4, 5 |
| 3 relays did | 10, 11 |
| One relay stalled for 120 ms beside a dead one | 3, 4 |
| 3 dead relays came back, while the nodes were serving the server | 25, 6 |

Checks with the default grace period were never refused. The cause is that `Replica::rename` drops the leases and so zeroes the deadline. That also stops proofs by the nodes (Q6e), although those rest on no name.
Where no clock is trusted, it might do to withdraw only the warrant. That changes C11, and was not tried. There is no test for it yet. It has [since been mended](../late-proofs.md#losing-the-witnesses) in that way.

## Not settled, and not tried

Once, a worker with the preloaded library had ended in a scene with an expiry, and its log was lost. The kernel logged no fault, and 20 repeats did not show it again.

Not tried: shared proofs (Q7), a reverted server, 5 nodes, wrong wall clocks on nodes, thinning, and long or lossy lines.

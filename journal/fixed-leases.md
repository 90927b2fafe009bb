# Keeping `--lease`

**Decision.** An operator can fix the length of a server's leases with `--lease`. That mode stays in the product for good, but is not the default.

**Status: stands.**

No alternative was built, and nothing was measured for this page. Its figures come from the pages that it links to.

## The problem

Leases were first [fixed at 500 ms](lease-length.md). When [adaptive leases](short-leases.md) became the default, the old mode stayed, and it differs in more
than its length:

| | adaptive, the default | fixed |
| --- | --- | --- |
| length | 100 ms to 1.5 s, [set by the feeder](one-control-loop.md) | what the operator chose, up to 2 s |
| renewals | travel with the feed | go to the nodes directly, [one node at a time](renewing-in-turn.md) |
| a silent server delays a write by | its last lease, which depends on the load | a length that is known in advance |

Two modes can hide bugs. Nearly all the cluster tests once used fixed leases, and so missed that `roster replace` [could stop a fleet](direct-links.md) with
default flags. [The review of a6aca4c](review-of-a6aca4c.md) suggested replacing `--lease` with a minimum for the adaptive length.

## The options

| option | for | against |
| --- | --- | --- |
| Remove `--lease` | There is one mode to test. | An operator whose servers stall cannot give them longer leases. |
| Make it a minimum for the adaptive length | It serves that operator, and saves about 250 lines by the review's estimate. | Nobody could cap the wait below 1.5 s. The fault tests could no longer hold a wait to a length that they chose themselves. |
| **Keep it, and test both modes** | The operator can state the longest wait for a silent server. | The cluster tests [run twice](testing-default-leases.md). |

Removing the mode would also remove little of the protocol. An adaptive cache whose feed goes quiet renews directly and in turn, by the same code.

## What it costs whoever uses it

- **Writes wait longer when servers fail.** With a server failing every second, the wait's p99 was [416 ms at a fixed 500 ms, and 101 to 107 ms with adaptive leases](short-leases.md), on a quiet host.
- **A short fixed lease does not survive load.** At a fixed 100 ms, 1,200 agents on real machines [refused 20 to 29% of checks](design-study.md#short-leases).
- **It cannot grow under overload.** With the nodes' links cut to a quarter, a fixed 500 ms [went on refusing 27% of checks](short-leases.md#overload), and the first adaptive leases under 1%. With the nodes' CPU cut instead, the fixed lease did far better in the first 2 s.

So leave the default unless you need a known bound, or a longer lease for servers that stall.

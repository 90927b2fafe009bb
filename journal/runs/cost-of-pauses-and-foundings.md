# What the fixes for pauses, restores and verdicts cost

`cc27b581` and `d1f951c1` ran in turn, 3 times each, as release builds on 32 cores that did nothing else. Each cell has the 3 runs in order. No answer was stale or wrong, and no healthy server refused.

```sh
inforce-lab bench steady storm --servers 200 --grants 500000 --seconds 8 --seed 5
INFORCE_CLOCK=none inforce-lab bench steady --servers 200 --grants 500000 --seconds 5 --seed 5
```

| with a steady clock | `cc27b581` | `d1f951c1` |
| --- | --- | --- |
| median wait, ms | 8.4, 9.2, 8.6 | 9.2, 8.5, 9.1 |
| p99 wait in a storm, ms | 94, 91, 92 | 95, 94, 93 |
| p99 of a check, µs | 6.9, 7.4, 6.7 | 7.2, 6.7, 7.4 |
| importing 3 million grants, s | 9.5, 8.5, 8.5 | 9.6, 9.0, 9.5 |
| exporting them, s | 0.86, 0.81, 0.81 | 0.99, 0.86, 0.93 |

The import and the export were slower in each pair. The export now reads every name first, to look for formulas. We did not separate the import's causes, which may be the new reader or the index of letter case.

| `d1f951c1`, where no member trusts its clock | |
| --- | --- |
| median wait, ms | 53, 42, 46 |
| p99 wait, ms | 217, 84, 79 |
| p99 of a check, ms | 48, 36, 40 |
| p99 from when a check was due, s | 6.2, 5.4, 5.9 |
| cores of the nodes, the agents and the workers | 6.5 to 6.9, 10.1 to 10.8 and 7.9 to 8.7 |

**Without clocks, one machine cannot carry 200 servers.** They were due 333,000 checks a second, and fell seconds behind. This run does not say whether the nodes or the shared cores were the limit.
Either way each check costs every node a request, which [relays](../relay-rules.md) must take over.

# SDKs on a machine that trusts no clock

**Decision.** A check's attempts share the note of when it began. On an event loop, and in Go, one thread waits for the round trips of all checks. A wait of zero still makes the round trip.

**Status: stands.**

Every SDK began with a non-blocking attempt, and started afresh after a refusal. Without a clock no first attempt can succeed.

| option | verdict |
| --- | --- |
| Let the non-blocking attempt block for the round trip. | Tried, with a frozen agent and 500 checks. The loops of Python, Node and C ran their 1 ms timer once or twice in over 1 s, and Go went from 5 threads to 506. |
| Give each check to the thread pool. | Checks would fill the pool that the application needs for files and names, and wait behind its work. |
| Poll on a timer. | Timers take 1 ms, and a near round trip 0.1 ms. |
| **One job waits, and all checks then look again.** | Chosen. A timer of 10 ms stands in if the pool is busy. |

If a wait of zero refused, every such caller would be out of service on a healthy server. Only C's `INFORCE_NON_BLOCKING` does refuse, as `unconfirmed`, since it promises not to block.
The library cannot keep the note for that caller, because it cannot tell a retry from a later check of the same question. Hence `inforce_attempt`. Java blocks its thread, which would pin a virtual one.

## Figures

Each cell has the medians of three runs. The SDKs are release builds, and took turns on 6 cores of a heavily loaded machine. The new cluster, 3 nodes on loopback, is a debug build. Every answer was counted.

| | 0.1.0, ns | steady clock, ns | no clock, µs | no clock, 1,000 checks at once, ms |
| --- | --- | --- | --- | --- |
| Rust | | 437, 349, 328 | 122, 107, 116 | |
| C | | 469, 401, 502 | 145, 112, 108 | 2.6, 2.6, 2.4 |
| Go | 652, 518, 466 | 532, 507, 461 | 164, 134, 136 | 11, 11, 12 |
| Java | 712, 497, 670 | 636, 511, 608 | 161, 128, 135 | 42, 40, 52, on 8 threads |
| Python | 817, 687, 780 | 841, 672, 603 | 152, 114, 136 | 54, 40, 42 |
| Node | 878, 736, 728 | 956, 738, 772 | 162, 141, 129 | 9, 10, 14 |

The worst tenth of turns took up to 1,440 ns with a clock, and 253 µs without. Node was 2 to 78 ns slower than before in each run, which is less than the runs differ by.

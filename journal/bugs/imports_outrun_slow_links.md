# An import outruns a fleet of slow links

State: mended.

One node feeds 2 servers, each through a line of 1 MB a second. An import sends 30 requests of 20,000 grants over 10 connections. When most links are slow, promise 16 has the writers wait.

| build | checks refused |
| --- | --- |
| `cc27b581` | 0 of 4,998 |
| `c5c61cc3`, the first with the lease tree | 1,484 of 1,531 |
| `df32903b` | 1,301 of 1,375, for 10.5 s on end, as `catching_up`; in a second run, 2 of 521 |

No answer was stale.

**Cause.** A staged request [stopped waiting for any server](../scheduling-writes.md#pacing-has-a-limit) 1 s after its arrival. With 10 in a queue, most had spent that second before they had the stage, so they went at the log's pace.

**Fix.** After that second, pieces keep to a window of what most servers lack, which allows about 100 ms of queue. Each relay's report says how far half of its servers have got. A request waits for those for at most 2 s of its turn, and for 1 s if it did not queue.

| option | verdict |
| --- | --- |
| Count the second from when a request has the stage. | Not built. One slow server would take a second from every request of an import. |
| Stop once most servers are some time behind. | Not built. In 250 ms the log commits about 2 s of such a line. |
| Wait for the median server without a limit. | Not built. A lone slow server would break promise 5. |
| **A window for the median server, with a limit** | chosen |

**Figures**, from 8 cores of a shared machine. The import above had 0 of 411 checks refused, and lock-outs waited up to 0.6 s. These are alternate runs of `inforce-lab bench writes import --grants 2000000`, with a draft that lacked the limit:

| servers | before, s | after, s |
| --- | --- | --- |
| near | 7.0, 6.7, 6.1 | 6.6, 5.8, 6.3 |
| at 150 ms | 7.4, 7.4, 7.1 | 7.4, 7.3, 10.3 |

We have not traced the last run, in which a node also wrote a third more.

**What remains.** A site's slow line paces such a queue only if most servers are behind it. Otherwise that site falls behind and refuses, as one slow server does.

**Test.** `a_queue_of_staged_requests_waits_for_the_lines_of_most_servers`, among the scheduler's. Without the window, its lock-outs wait 3.9 s. `neither_distance_nor_a_slow_minority_holds_up_a_queue_of_staged_requests` holds the other side.

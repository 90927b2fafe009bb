# One hostile server can keep healthy ones from loading or catching up

State: mended by [lanes and a gentle pace](../relay-runtime.md#one-share-for-each-server), with tests in `feed/src/shares.rs`. The rest of this page is from before that.

**How it showed.** The attack ran on real processes, with 3 nodes, 3 healthy agents and a snapshot of about 80 MB. What each node sent from its link port was limited to 1 Gbit/s, with a queue of 20 ms.
One server asked each node for snapshots on 64 links, and took about 119 MiB a second from each. A healthy agent that had been paused while the state was written did not answer within 27 s of waking, in 2 runs of 2. Without the attack it took 0.8 s, and promise 18 allows 5 s.
A new agent needed 12 s or more. The median write took 99 ms in place of 4 ms, and a burst of 20,000 changes up to 1.6 s, or 4.6 s in an earlier run.
No agent that was already answering refused a check. Those that are held up refuse.

**Cause.** TCP shares a full link between connections, and not between servers. A server may open 64 links for the feed to each node, and 64 more for sharing, while an agent has 1.
Only [its allowance](../../docs/quotas.md#limits-on-links) ends that. At 1 Gbit/s it lasts for over a minute, or several with a large state, and then fills the link for 30% of the time.

**What was tried.** Two rules were built for snapshots on feed links. Under each, one of a server's downloads runs freely, so an agent is never slowed, and a stalled cache cannot block the others for long.

- *Turns.* The server's other links together have 2 frames of 64 KiB unacknowledged at a time, counting what is in the socket's buffer. A turn ends after 100 ms in any case.
- *Delay.* The other links together may send 256 KiB in each span of queueing delay, which is the kernel's smoothed round trip less the least of the server's round trips. So they are not slowed while there is no queue.

The attack ran once for each figure, on a busy machine, in debug builds with BBR, apart from the first column's 12 s. The honest server downloaded on 8 links for 5 s over a line that had delay and no bottleneck, and both of 2 runs agreed within 5%.

| | no rule | turns | delay |
| --- | --- | --- | --- |
| under attack, a new agent answered after | 12 s, and not within 13 s | 1.6 s | 2.0 s |
| the same, with a queue of 2 ms | not measured | 1.0 s | **not within 13 s** |
| under attack, the longest burst | 1.5 s | 0.1 s | 0.6 s |
| an honest server at a round trip of 20 ms got | 319 MiB a second | **130** | 346 |
| at a round trip that wanders between 20 and 40 ms | 315 | **91** | **101** |
| at a round trip of 100 ms | 154 | **24** | 155 |

**Why neither was kept.** Both make honest servers late when nobody attacks. 8 private caches that have each missed 100 MiB need 160 MiB a second to keep promise 18, and the log's past would have to come under the same rule, or an attacker would ask for that instead.
Turns limit a server to little more than one connection's window for each round trip. The delay rule takes any jitter for a queue, and does not see a full link whose queue is short.

With 8 links free in place of 1, neither rule would hold back a server with up to 8 caches. But a new agent then needed 6.4 and 6.0 s under attack, larger servers would still pay, and `--caches-per-server 8` does as much without a rule.
A distant server needs several connections' worth of bytes on their way, and an attacker can claim the same. Its own links do not tell a node which of the two it has.

**What is left to try.** If a node were told the speed of its link, it could send all downloads at a little under that, and let servers take turns. That would depend on no round trip, and what is left over could also go to [servers that have spent their allowance](spent_allowance_delays_recovery.md).
It needs a new setting, since a virtual machine or a container does not know that speed.

**How to avoid it.** Revoke the server's certificate. Where each server runs one agent, give the nodes a low `--caches-per-server`, which leaves the allowance as it is. In the same attack the paused agent answered after 4.0 s with 8, and after 2.0 s with 2.
The attack used only feed links, so one that also used links for sharing could get twice as many shares. Leave some room, since a link that has died silently counts until the node notices.

**Test.** The expected failure is now `a_server_takes_one_share_of_the_network_however_many_links_it_has`, in `feed/src/shares.rs`. In virtual time, a server must catch up on 100 MiB within 2.5 s beside another's 64 links, where it took 52 s.

**Review.** A second reader checked this page and the test by reading, and saw no small fix. The test runs the node's own pacing in virtual time, so it cannot fail by chance, and its control fails with another message.
The equal shares come from the test's model of the network. A lower default for `--caches-per-server` would turn away honest servers that have more private caches.

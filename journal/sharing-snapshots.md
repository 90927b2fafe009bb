# Sharing snapshots

**Decision.** With `--share`, servers that load a snapshot at the same time pass it down a binary tree, and check each frame against a hash from the
node. The node sends one copy, so snapshots do not crowd the log off its link.

**Status: stands.** A cache now also [leaves a source that is merely slow](bugs/slow_source_holds_up_a_start.md), which the text below describes as not built.

An agent with an empty disk downloads 357 MB. On one machine three of them took 1.3 s, and loopback has no bandwidth to run out of.
So we tried 96 agents on 16 virtual machines of 4 cores, with 60 million grants and 500 changes a second, and emptied the disks of 24 at once.
Then again with each of the three nodes held to 1 Gbit/s. All figures are measured; no answer was stale or wrong.

| a node's link | `--share` | machines | all 96 start | the 24 answer again | writes' p99 meanwhile | a node's busiest second |
| --- | --- | --- | --- | --- | --- | --- |
| 1 Gbit/s | no | first set | 96 s | 26.4, 28.9 s | 2,507, 1,229 ms | at its cap |
| 1 Gbit/s | **yes** | second | 14 s | 6.5, 5.9, 5.9 s | 186, 180, 179 ms | at its cap |
| 1 Gbit/s | **yes** | third | 20 s | 5.8, 5.7, 6.1 s | 194, 163, 173 ms | at its cap |
| about 10 Gbit/s | no | first | 15 s | 15.5, 7.8, 10.4 s | 108, 146, 90 ms | 1,123 MB |
| about 10 Gbit/s | no | second | 18 s | 8.0, 5.7, 7.5 s | 225, 156, 110 ms | 1,028 MB |
| about 10 Gbit/s | **yes** | second | 16 s | 6.9, 5.6, 5.1 s | 55, 58, 69 ms | 407 MB |

The first set ran `c1b6728`, the second the change that became `fe01d8b`, and the third, twelve machines of 8 cores, `7925cac`. The hosts took up to 3.8 of a node's 8 cores in the fifth row, and 1.7 in the sixth, so
part of that difference in the p99 may be theirs. Each row is one run, with two or three waves.
On the third set 233,740 of 9.6 million answers went **unverified**: the benchmark waited a minute for the truth at a position that none of its own writes had reached.
The leader had logged an entry after the last of them. The benchmark is mended, and six later runs verified all of their 54 million answers.

The first row is arithmetic: 24 copies through three such links take 23 s. By the same sum, 300 servers would need five minutes, or half a minute at 10 Gbit/s.
What we had not expected is that the snapshots crowd out the log, so that *every* write waits. With sharing, the 6 s were the time of two copies on one link. The
14 to 20 s for the whole fleet are the servers' own: six agents load on four cores.

## Where the time goes

We suspected the load, since six or eight agents share a machine. Log lines at each step, in twelve waves on 12 machines of 8 cores, said otherwise. The node has written the snapshot in 0.4 to 0.7 s. The region is
complete 0.1 s after the last byte, and the first lease comes within 0.2 s of that. **All the rest is waiting for bytes.** So we tried the tree's shape, wave by wave on one fleet:

| copies that a node sends, and a cache | nodes at 1 Gbit/s: back after | writes' p99 | not limited: back after |
| --- | --- | --- | --- |
| two, two | 6.2, 6.0 s | 207, 171 ms | 5.6, 6.6 s |
| **one, two** | 5.2, 5.9, 4.6, 5.2 s | 98, 86, 92, 174 ms | 8.7, 4.2 s |
| one, one: a chain of about eight | 5.2 s | 104 ms | 5.4 s |

A node now sends one copy (`08dc938`): the log shares its link, and the median server had the state after 3.2 to 3.6 s rather than 5.3. That gains nothing where the servers' own links are as slow, and
one slow server can now hold up all who came to its node, not half. The chain did as well, but with 300 servers it would be a hundred long.

The slowest servers were on machines that had four or five in the wave, or loaded from one whose host was taking half its cores: in the 8.7 s, that one sent 70 to 97 MB/s in all.
[The runs that followed](runs/benchmark-runs.md#on-separate-machines) were *worse*, 7 s or more in every wave. One machine of that set got 46 MB/s from any other, by a bare TCP transfer, where two others got 250 to 310.
It was among the last in every wave, and up to five servers on other machines waited with it. Without it, eleven waves of twelve met the 5 s.

Not built: leaving a source that is merely slow, and compression. LZ4 took 35% off this snapshot of 320 MB in 0.6 s of processor time, but the benchmark's names are regular, and we did not try UUIDs.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Limit the nodes' rate | Spares the writes, and makes the wave longer still. |
| Fetch a running server's checkpoint | No node can vouch for those bytes, which differ from cache to cache. After a restore there is no running server either. |
| A swarm, with parts from many peers | Needs a tracker, and a place for parts that come out of order. The loader wants one stream. |
| A chain | Each link carries one copy, but the slowest of 100 servers holds up all behind it. |
| **A binary tree, in the order of arrival** | The node already gives one snapshot to all who come within 20 s. It needs only a list of them. |

The node sends everyone a BLAKE3 hash of each frame, 0.05% of the bytes, and makes them only once it has sent one cache to another. The snapshot's own checksums would not do: they guard against accidents. With the
comparison taken out, the test's agent loads an old snapshot under a new head without complaint.

A cache that doubts its source asks the node for the rest, rather than for another source. So the worst case is the old behaviour, 45 s later. If all waited equally long,
one frozen server near the root would send its whole subtree to the node, so patience grows by a second with each hop. That part is reasoned, not measured:
no source failed in these runs, and the tests have one that lies, hangs up or falls silent, one hop from the node.

## What a review found

The first version guarded the state's integrity and little else. All four are mended.

- **A revoked server could read every permission** from any agent that was downloading, since revocation lists go only to nodes. It now needs a ticket that a node passes on.
- **A slow source could keep a load from ever finishing**, by outlasting the node's patience and then being chosen again. A source now has 45 s in all and one place in the tree,
  and after a failed attempt the agent asks only a node.
- A slow reader could keep a snapshot in an agent's memory for hours.
- A cache could send a node frames of 1 MiB rather than 16 KiB.

A second review, of those fixes, found no way to a wrong answer or to a snapshot that a node had not offered, and [three defects that cost memory or time](runs/bugs-found.md#by-reviewing-how-snapshots-are-shared).
One was older than sharing: each slow reader could keep a snapshot of its own on a *node*. Three cures were weighed, and the last was built.

| option | why not, or why |
| --- | --- |
| A least speed for readers | Without sharing, 1,200 honest ones on three gigabit links get 0.3 MB/s each. None would ever finish. |
| At the limit, give newcomers the latest snapshot however old | A reader that never finishes could have them load a state that the log no longer reaches, again and again. |
| **At the limit of four, hang up on the readers of the oldest** | It is at least 80 s old, and its readers go on to a snapshot that is there already. |

The 45 s stay. A server that sends at just 4 MB/s can keep all those below it waiting for that long, which is the whole wave if it came first. A higher least speed would
shorten that, but our own waves of 14 to 20 s ran at only 18 to 25 MB/s. Both ends' limits, and the node's, are now tested on real links with a clock that the test moves.

## Under `verify`

Its state is sent in a millisecond, and agents must meet at one node within that time. Starting a wave and hoping would have made the evidence a matter of luck,
and a state that fills the sockets' buffers would have changed every other fault. So the proxies turn the wave away from all nodes but one, and let only the first 4 KiB through
to its first agent. That one has the head and passes it on, and the others wait for it for as long as the saboteur needs. The agents' logs say when. If another fault spoils that, or
4 KiB is too much or too little for the state, the wave is begun again. It never is once the source has been harmed.

This took one change to the product: a node keeps to a snapshot until a sharing cache hangs up, rather than until the kernel has the last frame.

## What it costs

A port on every server, which is why it is a flag; a cache's certificate that allows server authentication; and the snapshot in each agent's memory for 20 s after its download, or 65 s at worst.
The agents used 5 to 6 cores during a wave, against 4 on the same machines without it.

Servers that took over 5 s count as healthy ones that refused, so the benchmark shows up to 935 refusals in 100,000 with sharing, and 9,600 in the first row.

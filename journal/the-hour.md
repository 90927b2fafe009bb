# An hour at 300 million facts

**Finding.** Three nodes with default settings held 300 million grants and 3 million SCIM users, and took 5,000 changes a second for 75 minutes, while nodes were killed 12 times. No sampled answer was wrong or refused, and no write waited for 0.5 s.
That is [the second run](#the-second-run). Of the first we have only 30 minutes, since the machines were taken back before we had copied the rest, which was our mistake.

## The question for separate machines

Do 3 nodes with default settings hold that state and that rate for an hour, while nodes are killed? Do their memory and disks stay level, and is every sampled answer right?
Three such nodes and a server need more memory and disk than our one machine can spare for so long. The smallest cluster is 4 machines: one for each node, and one for the server and the load.

## The method

The build was `79a578e2` without LTO, so it lacks [the quicker failover](a-killed-leader.md) and [appends in pieces](a-full-pipeline.md). The machines were virtual, with 8 cores, 32 GB and a round trip of 2 ms. No clock was trusted. Their hosts withheld up to half of the cores at times.

A driver in Go spoke HTTPS to all three nodes. It created the users from 1,000 clients. It then imported the grants, 1,000 to a request and 24 requests at once, with 10 grants to a resource and a few users holding far more than the rest.
Then it granted and revoked in an open loop, drawing from 2 million keys by Zipf's law. It turned to another node after an error or 500 ms, with the same id. It checked one acknowledged change in 5 at the agent's HTTP port, and beside every 50th an imported grant and one that never existed.
A node was killed with SIGKILL, and started 30 s later.

## The first run

This is one run, with no older build beside it.

| | measured |
| --- | --- |
| creating 3 million users | 353 s |
| importing 300 million grants | 1,787 s, or 168,000 a second |
| a node's memory after the import; after a restart | 12.4 to 13.1 GB; 10.1 GB |
| a node's disk after the import | 7.8 GB, of which the audit trail is 3.2 |
| written by a node up to then | 29 to 32 GB |
| the server's memory; its checkpoint | 10.9 GB; 3.0 GB |
| changes in the 1,820 s that we have | 9.1 million |
| sampled answers: right, wrong, refused | 2,183,983, 0, 0 |
| a write's median in a span of 10 s | 15 to 66 ms in the spans that we saw |
| the longest wait at each of 6 kills | 555 to 631 ms |
| the longest at any other time | 591 ms, as a node returned |
| from a killed node's start until it ran | 19 to 35 s, at 4 starts |
| written by a node under the load | 2.9 to 3.6 MB/s, and a base of about 4 GB, which two nodes wrote once |
| written by the server | 0.05 MB/s |

- **The wait at a kill is the driver's 500 ms.** The dead node's connections stayed open while the kernel freed its memory.
- **Memory and disks did not become level in that half hour.** A node's memory rose by about 100 MB in 5 minutes, and so did its snapshots. We believe that those are the requests' ids, and did not confirm it. The audit trail rose by 40 MB in 5 minutes, as it must.
- **The import was slow**, and the applying thread was only 55 to 66% busy. That led to appends in pieces.
- The leader changed three times with no kill, as hosts stalled it.
- The median was 15 to 19 ms until we started 36 other machines for another question, and 30 to 64 while those were busy. So part of what the hosts withhold in our large runs is probably taken by our own machines.

## The second run

The build was `1598ff51` with LTO, which lacks [the fix of a restarted leader's stall](bugs/restarted_leader_stops_applying.md) and the last changes to the caches' links. The machines and the method were as above, and the hosts withheld 15 to 18% of each machine's CPU time.
We wrote [the driver](attempts/the-hour-driver.patch) again, so its names differ, and the two runs' sizes cannot be compared. It created the users beside the import, which had 32 requests in flight. A node was killed every 5 minutes, but we spared the third after 26 minutes, to see where its memory would level.

| | measured |
| --- | --- |
| creating 3 million users; importing 300 million grants | 652 s; 1,634 s |
| a node's memory: most during the import; after a restart | 8.7 to 9.1 GB; 7.4 to 8.2 GB |
| a node's disk after the import; at the end | 5.3 to 5.7 GB; 6.7 to 6.9 GB, of which the audit trail is 2.8 and 3.2 |
| written by a node for the import | 20 to 22 GB |
| changes in 4,500 s | 22.5 million |
| their wait: median, p99, longest | 24, 119, 468 ms |
| sampled answers: right, wrong, refused | 5,400,000, 0, 0 |
| kills; those that hit the leader | 12; 10 |
| the longest wait in the 10 s of a kill | under 250 ms each time |
| from a killed node's start until it was ready | 12 to 34 s |
| written by a node under the load | about 3 MB/s, and a base of 2 to 3 GB now and then |
| written by the server | 0.07 MB/s, and 3 bases of 1.9 GB |
| the server's memory; its disk | 9.1 GB from the 8th minute on; 1.9 GB, and 2.9 while it wrote a base |

- **A node's memory levels.** The spared node grew by 182, 96, 77, 104, 70, 42, 38, 15 and 12 MB in successive spans of 5 minutes, to 8.4 GB. Our guess at the requests' ids was wrong: on one machine, most of the growth was the window of ranges that a node keeps for its relays.
- **A node's disk was not yet level.** Apart from the audit trail it rose from 2.6 to 3.6 GB, and fell back only a little at each new base. That fits the requests' ids, which take 43 bytes each and are kept for a little over an hour. The run was too short to see that end.
- The longest waits came when no node was killed, most of them while 156 more machines of ours started and ran.
- An agent's memory doubled from 4.7 GB once checks began. We believe that it counts the region's pages twice, in two mappings, and did not confirm it. The region itself stayed at 4.6 GB.

# A node that was cut off from the leader left its writes waiting

State: mended.

**How it showed.** Independent testing of `a1a4c50e` cut one link between 5 nodes, and a few writes had no reply after 0.5 s. The same scene at `1ba67a3f` showed 3 such writes. The 2 that we traced went to a follower which had lost only the leader.
It passed the clients' probes, so they did not turn to another node.

**Cause.** A node could not tell a cut from an election, and gave each request 5 s to find a leader. A leader that was cut off kept what it had appended waiting for 6 s.

**Fix.** Nodes tell each other which leader they know. One that knows none is cut off once, for 300 ms, it has heard no majority or has heard of a leader that it does not hear. It then answers 503.
It gives up an attempt that is on its way only if it has not heard that leader for 1 s. It has then answered none of its pings, so by N7 the leader turns the attempt away, however late it comes. An entry that was appended already has its place before any later write.

| option | verdict |
| --- | --- |
| Forward through a peer. | The node would also need the peer's word for N7, for the write's being in force and for its holds, and could make no receipt. Every client can already try another node. |
| Wait for a leader for a shorter time. | An election on slow disks takes seconds, and every node would refuse meanwhile. |
| **Refuse once the peers show that it is no election.** | Chosen. |

**Test.** Three tests in the cluster's `pauses.rs`, whose names end in `leaves_no_write_waiting`. Each revokes through another node before the cut heals, and demands that the abandoned grant stay out.

**Cost.** A request in the first second of a cut still waits for up to 1.4 s. A client that knows one node and never retries now gets a 503 from a cut of 1.4 to 5 s, which it used to wait out.

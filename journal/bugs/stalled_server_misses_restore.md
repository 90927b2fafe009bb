# A server that was away during a restore answered from the old nodes

State: mended, as far as [any design can](../hearing-of-a-restore.md).

**How it showed.** Independent testing of a1a4c50e froze a server and the nodes, restored a backup onto spares, and revoked a grant there. When all ran again, the server allowed that grant for up to 0.4 s, although it could reach the new nodes.
A server that started late and a relay that had stalled did the same.

**Cause.** The founding wait counts on being asked. Whoever had not asked took the first lease that came, and old nodes answer on open links sooner than new ones can be dialed.
In a site of over 16 servers, most servers did not dial any node while their relay lived.

**Fix.** Rule H7: after a start, a stall or a pause, a cache or a relay uses no lease until it has heard from every address. A refusing server in a site always dials the listed nodes that its log does not name.
The new nodes also dial the old ones, and retire them.

**Test.** The protocol's `roll_calls.rs` has a stall, a late start, starvation, a stopped clock and a relay. The cluster topic `absences` has the same on real processes, with the new node held back for 1 s.

**Cost.** After a start or a stall of 3 s, a member that is silent delays the first answer by 250 ms, and a silent listed node that is no member by 3 s. An address that refuses the dial costs nothing.
Each node of a restored cluster dials each old address twice a second.

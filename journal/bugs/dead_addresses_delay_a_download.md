# Dead addresses delay a server's download

**State: mended.** The test is `dead_addresses_neither_keep_a_download_from_a_node_nor_have_it_dialled_more`.

**How it showed.** In one run of `verify --seed 7 --restores`, on a crowded machine, a server refused for about 1.2 s beyond the 5 s that it has to recover after a restore.

**Cause, from the logs and by reading.** The server listed 9 nodes, of which 3 ran. A download tried them in a random order, with a pause of about 0.5 s after each failure, and this one took 3 s to reach a live node. By then the old nodes had come back and were silent, so the roll call (H7) took its full 3 s.

**The fix.** A pass through the list now has three pauses in all, however long the list is. So it takes about 1.5 s, and each node is dialled as often as one of a cluster of three always was.

| other options, not built | why not |
| --- | --- |
| One pause for each pass | Every node would be dialled three times as often in an outage. |
| Every other turn goes to a node that has answered | A node that has just started would be found half as quickly. |

**What remains.** An address that is silent, and does not refuse, still costs 250 ms in each pass.

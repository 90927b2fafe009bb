# Dead addresses delay a server's download

**State: open.** It has no test.

**How it showed.** In one run of `verify --seed 7 --restores`, on a crowded machine, a server refused for about 1.2 s beyond the 5 s that it has to recover after a restore.

**Cause, from the logs and by reading.** The server listed 9 nodes, of which 3 ran. A download tries them in a random order, with a pause of about 0.4 s after each failure, and this one took 3 s to reach a live node. By then the old nodes had come back and were silent, so the roll call (H7) took its full 3 s.

**Why it is not mended.** One pause for each pass through the list would mend it, but a fleet would then dial several times as often in an outage. Remove dead nodes from the agents' lists.

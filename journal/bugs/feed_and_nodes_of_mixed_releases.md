# Waits go wrong while a feed and its nodes are of different releases

State: open. Upgrading the feeds and `source wait` after the nodes avoids the first two, and ends the third.

**How it showed.** An independent tester of the feed ran a feed of 0.5 with a node of 0.4. One harmless bad row made every wait a 503. The new `inforce source wait` exited with 2 there. And with a feed of 0.4 and a node of 0.5, a wait succeeded beside a bad block, as it does in 0.4.

**Cause.** A node of 0.4 refuses the fields `gaps` and `server`. A feed of 0.4 sends no `gaps`, which a new node takes to mean that there are none.

**Fix.** None. The changelog gives the order.

**Test.** None, since it needs the programs of two releases.

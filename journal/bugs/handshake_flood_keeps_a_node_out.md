# Unfinished handshakes kept a restarted node out of the cluster

State: open.

**How it showed.** With under about 12,000 files, strangers who said hello on the link port and no more kept a restarted node from dialing its peers.

**Cause.** Each stranger keeps a place for 500 ms, and up to 4,096 more wait in the kernel's queue, in order. An honest dial timed out behind them. There was no limit for each address.

**Fix.** While all places are taken, a connection from an address that holds 16 is closed at once, so the queue moves as fast as it is accepted.

That mends it for strangers at a few addresses. **It is still open** for strangers with one address for every 16 places, and for those at the node's own address, which members share behind a local proxy.
A shorter grace would make a fleet's honest handshakes evict each other. A full fix needs a port for nodes alone, or a proof of membership in the first message.

**Test.** `strangers_at_one_address_keep_no_node_out_however_many_they_are`. `known_issue_strangers_at_many_addresses_keep_a_node_out` shows what is open.

**Cost.** Members who share an address with strangers, or who are over 16 behind one address, may have to dial again while all places are taken.

**Review.** By reading, servers at the node's own address wait as before, and others are turned away only while the pool is full: with 65,536 files it has 5,461 places. A slow machine only makes the expected failure surer.

# Unfinished handshakes kept a restarted node out of the cluster

State: mended.

**How it showed.** 3,800 strangers at each node's link port said hello and no more, and came back whenever they were dropped. With 4,096 files, a node that restarted was not back after 25 s, and a new agent did not start.
That was so for strangers at 500 addresses, and at the node's own. With 1,024 files, strangers who said nothing at all kept the node out too.

**Cause.** Each stranger kept a place for 500 ms, or for 50 ms if silent, and up to 4,096 more waited in the kernel's queue, in order. An honest dial timed out behind them.
TLS tells a member from a stranger only after a round trip. A first fix limited the places of each address, which did not help against many addresses, or behind a proxy.

**Fix.** A dialer's ClientHello carries a proof of membership: its certificates, and its signature on the listener's name, the time and a nonce. While over 3/4 of the places are taken, a hello without a good proof is hung up on at once.
A proof counts once, and a name other than a node's gets 16 places. The 50 ms for saying hello now count from the connection's start, so time in the kernel's queue uses them up. The queue therefore moves as fast as it is accepted, and the limit for each address is gone.

A proof buys only a place: TLS still authenticates both ends as before. In all three scenes the node is now back after 2.1 s, of which 2 s are the silence of every start, and the agent after 0.2 s.

**Test.** In the link's tests: `strangers_at_many_addresses_or_at_its_own_keep_no_node_out`, `strangers_that_never_finish_their_hello_keep_no_node_out` and `a_server_that_stalls_its_own_handshakes_keeps_no_node_out`. Those in `credentials/proof.rs` try forged and replayed proofs.

**Cost.** A ClientHello is about 1 KB longer, and takes one more signature to make. A crowded listener checks 2 or 3 signatures for an honest hello, and a few more for a forged one, on the thread that accepts.
The proof is masked with a key from the root's certificate, so only an eavesdropper who has `ca.pem` learns the dialer's name, which TLS alone would hide.
At a crowded listener, a member must dial again if its name has 16 handshakes there already. One whose certificate is bad is not told why, and one whose clock is over 1 hour wrong, or whose chain names a subject twice, stays out while the crowd lasts.

**Review.** By reading, whoever had `ca.pem` could send 4 certificates under the root's name, and have each hello cost 65 signatures on the thread that accepts. A proof whose chain names a subject twice is now dropped unchecked, as `a_chain_that_could_be_walked_in_many_orders_is_not_walked` shows.
Also by reading: a proof that was overheard while there was no crowd, or before the listener restarted, buys one place once, and never a link. The mask only hides a name, and nothing else rests on it.
120 honest agents redialed 3 restarted nodes that had 50 places each, and all served within 0.2 s of the nodes being ready, as before the fix. Each test of proofs was seen to fail with a check switched off.

# A restarted relay accepts a revoked certificate until it reaches a node

State: open.

**How it shows.** [The gaps in security](../../docs/security-gaps.md#certificates-and-clocks) admitted it, and a test then confirmed it. A server's certificate is revoked, the command exits with 0, and the relay refuses the certificate. The only node is killed, and the relay restarts. It then gives that certificate a link for leases. Once the node is back, it refuses the certificate again.

The test shows only that the link is accepted. A relay that has reached no node has no state and no lease to give. By reading, it also accepts a revoked node's certificate in that time. We have not tried what a thief could do with that.

**Cause.** A node or an agent keeps the revocations that it has heard of in [a file](../../crates/link/src/revocations.rs) in its data directory. A relay has no such directory. It [listens at once](../../crates/relay/src/apart.rs), and knows only its `crl.pem` until a node has sent it the membership.

**Likely fix.** Turn servers away until the membership has arrived, or give a relay somewhere to keep the file. The first does nothing about a revoked node. Publishing `crl.pem` to the relays covers every certificate but an enrolled server's. No fix has been tried.

**Test.** `known_issue_a_restarted_relay_accepts_a_revoked_certificate_until_it_reaches_a_node`.

# A faulty server that is alone at its relay can cost a write two leases

State: mended.

**How it showed.** Seeds 5432 and 5538 of the simulation's `storm` break a drill's limit. In the second, one of 3 servers is heard and hears nothing, its lease is 100 ms, and a write waits over 166 ms.

**Cause.** A relay with no other server learns from the nodes what is due. The nodes count each relay's *report* as the vote of all its servers, and one lease holds that report back. A deaf cache tries every relay, and gets a lease from each.
So a change falls due at the nodes only when its leases at the other relays have ended, and the last one at its own relay begins then. That was traced for 5538. In 5432 a slow server is alone at a relay that is 150 ms away and trusts no clock.

We first took 5432 for a wrong limit, which leaves out the time that the news of what is due needs to cross the line. It failed with one more round trip too, so the limit is unchanged.

**Fix.** Each report now says how far half of the relay's servers have got, and the nodes count that as their vote. Both seeds pass, and so does 1939877620, which had failed in the same way.

**Test.** `a_deaf_server_that_is_alone_at_its_relay_costs_one_lease`, in the protocol's `moves.rs`.

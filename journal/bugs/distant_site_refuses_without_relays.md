# A distant site refuses checks when all its relays fall silent

State: mended, up to a round trip of 700 ms.

**How it showed.** Independent testing of `a1a4c50e` froze both relays of a site at 150 ms. Its servers reached every node, so promise 16 allows no refusal. At `3a806dc3`, on 3 busy cores, 13 checks were still refused, from 1.01 to 1.25 s after the fault. A second scene refused 1 check of 47.

**Cause.** While two relays were well, a cache had no link to a node. It waited for each relay in turn, and then for the handshakes, a request for news and the lease. Nothing added those times up against the grace period.

**Fix.** [A lifeline](../lifelines.md): the cache keeps one idle link to a node, and asks that as soon as its site's next lease is 100 ms overdue. In the same two scenes nothing is refused, and the longest checks take 0.24 and 0.41 s.

**Test.** `a_distant_site_refuses_nothing_when_all_its_relays_fall_silent`, in the protocol's `failures/sites.rs`, up to 300 ms and with both kinds of relay.

**Cost.** One link and one probe a second for each cache of a site, spread over the nodes.

**Relays that trust no clock** take a round trip over each lease, so their silence showed only after that. In the second scene, nothing was refused at 300 ms, and 1 check of 18 at 450 ms.
A cache now asks such a relay every 50 ms how it is, if its round trip is over 250 ms, and turns to the node once an answer is 150 ms late. That costs 20 messages a second within the site.
`a_very_distant_site_without_clocks_refuses_nothing_when_its_relays_fall_silent` holds it up to 700 ms.

**Such relays that run and lose the nodes** still refused at 500 ms. We thought that nobody in the site could know that before a round trip had passed, and the node's answer takes a second one.
The cache now [asks for a lease every 50 ms](../the-pace-of-a-cache.md#very-distant-relays-that-trust-no-clock) in place of those questions, and sees the gap in the answers. `nor_when_they_lose_the_nodes` holds that up to 700 ms.

# A distant site refuses checks when all its relays fall silent

State: open.

**How it showed.** Independent testing of `a1a4c50e` froze both relays of a site at 150 ms. Its servers reached every node, so promise 16 allows no refusal. At `3a806dc3`, on 3 busy cores, 13 checks were still refused, from 1.01 to 1.25 s after the fault. A second scene refused 1 check of 47.

**Cause.** While two relays are well, a cache has no link to a node. Noticing the silence, the handshakes, a request for news and the lease together take longer than the grace period.

**Fix.** None was tried. An idle link to one node would save the handshakes, at the price of a link for every server of every site.

**Test.** `known_issue_a_distant_site_refuses_when_all_its_relays_fall_silent`, in the protocol's `failures/sites.rs`.

# A server whose site's relays all froze turned to the nodes late

State: mended.

**How it showed.** After [one rule of `verify` had broken now and then](muted_server_answers_past_its_lease.md), we played its faults on links and relays in virtual time, at 12 phases each, and noted the least that was left of any lease.
Only one crossed a line. With both relays of a site frozen, a lease of 500 ms lapsed, which `Available` forbids. With adaptive leases, checks waited for 278 of the 300 ms that it allows, before any handshake or stall.
We guess that runs had passed because an earlier fault had left the server its links to the nodes, or had excused it.

**Cause.** A cache went back and forth between the two relays until each had been silent for 250 ms, and noticed that only at its next review.

**Fix.** A relay that has been given up on counts as silent 70 ms and 6 of its cycles later, and the cache looks again at that moment. After a false alarm it keeps the 250 ms, so that an overloaded fleet does not run to the nodes.

| least left of a lease, in ms: idle; with writes | at first | with fixed leases counted from the request | and with this fix |
| --- | --- | --- | --- |
| 500 ms, no fault | 328; 418 | 315; 367 | 315; 367 |
| 500 ms, one relay frozen | 250; 258 | 242; 290 | 242; 290 |
| 500 ms, a minority of 3 or 5 nodes cut off | 147; 148 | 139; 190 | 139; 190 |
| 500 ms, both relays frozen | −200; −98 | −102; −100 | 67; 120 |
| adaptive, both relays frozen | −278; −278 | −278; −278 | −108; −108 |

`verify` excuses a refusal only after a stall of 125 ms, so a shorter one at the worst moment of the fourth row can still break `Available`. Its checks do not wait. Those of a real server do, for up to 1 s.

**Test.** `a_site_whose_relays_all_freeze_turns_to_the_nodes_before_a_long_lease_has_ended`, in the protocol's `moves.rs`.

**Found on the way.** Seed 1774 of the simulation's `storm` then let a lease lapse. Its far relays trust no clock and hold each request for 160 ms, and its server's clock runs fast. That made the home look 18 ms away, so the cache moved every few seconds.
Of a request that was held for over 50 ms, a rise in the round trip now counts only as far as two clocks cannot explain it.

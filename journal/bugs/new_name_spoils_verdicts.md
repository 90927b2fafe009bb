# After a server with sessions has stalled, no removal is verified for 2 s

State: open.

**How it showed.** In a site with witnesses, an agent with one open session was frozen for 150 ms. For the next 2.0 s every removal was `unverified`, with `servers_unheard: 1` and `fenced: 0`, although the session was somebody else's and the agent was in step again.
That happened after each of 3 stalls, and after each of 3 at `79a578e2`. In a site without witnesses, all 212 removals after such stalls were `verified`. With a stall about every 0.5 s among 3 servers, none of 152 was.

**Cause.** By the code, a cache that has lost its witnesses takes a new name (Q5), and its relay keeps the old one on the roll for 2 s (L2). That name reports nothing more, so it is unheard at every later position (L5). This errs on the safe side. But the more servers have sessions, the more of the time one of them has just stalled.

**Fix.** None yet. A link now carries both names, so the relay could move the entry on its roll to the new one. That changes L4, and needs the simulation.

**Test.** None. Run `inforce up --sites 1 --separate-hosts --clock none`, keep `inforce hold` running, stop its agent for 150 ms, and revoke any other grant.

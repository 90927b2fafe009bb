# A server can refuse if its one node fails together with its relays

State: mended.

**How it showed.** The developers ran `verify --clock none --sites 2 --distances 20ms,85ms --servers 6 --seed 15` on a busy machine. A node was killed, both relays of the farther site were frozen 0.3 s later, and one check was refused. The logs do not name the server's [lifeline](../lifelines.md), but they show that its link to that node closed.

**Cause.** A cache whose lifeline has failed had to dial, which takes 5 round trips after both its relays have been found silent.
If the relays still ran and the site had over 16 servers, it also awaited its turn. In a site of 200, that held for a node which failed from about 12 s before the relays until 3 s after.

**Fix.** A cache keeps 2 lifelines to 3 nodes, and 3 to 5, so no minority has them all. It has one turn to dial in each period of 50 ms for each server of its site, so a site dials no faster than before.
When its site is overdue, it probes all those nodes at once, and follows a second if the first is late. Without the probes it tried two dead nodes in turn, and at 150 ms its checks waited for 1.06 s.

**Test.** `a_site_refuses_nothing_if_any_minority_of_nodes_fails_together_with_its_relays`, in the protocol's `failures/sites.rs`. The checker now allows a server the time to dial only within 10 s of a fault that may have cost it its links.

**Cost.** With 10,000 caches in sites and 5 nodes, each node has 6,000 idle links and as many probes a second, where it had 2,000. After an outage of most nodes, a site of 200 needs up to 30 s to have them all again.

# A server can refuse if its one node fails together with its relays

State: open.

**How it showed.** The developers ran `verify --clock none --sites 2 --distances 20ms,85ms --servers 6 --seed 15` on a busy machine. A node was killed, both relays of the farther site were frozen 0.3 s later, and one check was refused. The logs do not name the server's [lifeline](../lifelines.md), but they show that its link to that node closed.

**Cause.** A cache whose lifeline has failed must dial, which takes 5 round trips after both its relays have been found silent.
If the relays still run and the site has over 16 servers, it also awaits its turn. In a site of 200, that holds for a node which fails from about 12 s before the relays until 3 s after.

**Fix.** None was tried. A second lifeline would cover any one node, for twice the links. A small site could also dial as soon as it is overdue.

**Test.** `known_issue_a_large_site_refuses_if_a_node_fails_as_its_relays_are_cut_off`, in the protocol's `failures/sites.rs`.

# A server kept loading an outdated snapshot from its cut-off relays

State: mended.

**How it showed.** An independent tester of the core cut both relays of a site off from the nodes, and bound a store in a server's scope. The server reached every node, but refused until the relays returned, and loaded 4 snapshots a second. So did one that started empty after the log had moved on by 280 MB.

**Cause.** A relay lends its copy however old that is, and a server spares the nodes while a relay answers. A node then told it to load afresh, and it asked the same relays.

**Fix.** A server that must load afresh, because of its scope or of compaction, takes from a relay only a later snapshot than its last. After 2 s without one it turns to the nodes.
A relay cannot judge that, since it does not know what it has missed. And while a whole site is cut off, its copy is worth having.

**Test.** The cluster's `a_server_whose_scope_changes_loads_from_the_nodes_while_its_relays_are_cut_off`.

**Cost.** Such a server may first load the outdated copy once.

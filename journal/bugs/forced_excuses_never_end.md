# With two members dead, forced excuses could fail to found a history

State: mended.

**How it showed.** Of 5 nodes, 2 were dead. The second `excuse --force` restarted a voter, which thereby forgot the first, so the command asked for the first again and founded nothing. With a voter emptied between the two, neither command ever founded a history.

**Cause.** The command founded one only if no node named another absent member. A restarted node names them all, and so does one that lacks witnesses. By reading, so does one that was told a moment ago.

**Fix.** It founds one once each other absent member has been excused at some node, and then tells every node of all of them. A node stops naming a member as soon as it has been told.

**Test.** `histories::the_second_of_two_forced_excuses_…` and `histories::so_does_it_beside_a_node_that_was_emptied_in_between` in `inforce-log`.

**Cost.** The last forced excuse also covers an absent `--peer` that only some of the nodes wait for.

**Review.** A second reader found nothing, by reading.

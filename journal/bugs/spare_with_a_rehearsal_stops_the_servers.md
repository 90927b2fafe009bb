# A spare node with a "rehearsal's" disk makes servers refuse

State: no bug.

**How it showed.** An independent script restores a backup on a spare node while the 3 members are stopped. It stops the spare, runs the members again, and later starts the spare. The server then refuses, and the members still have what they acknowledged meanwhile. The script passes with release 0.2.

**Cause.** That restore is no rehearsal. The script gives `--old-nodes-are-stopped`, as release 0.1 demanded. Since 0.2 that flag makes the real cluster, and [the operator's word counts even if it is wrong](../../docs/limits.md).
The members retire half a second after the spare starts, before their own restart, and whatever their `--peer`s. For [the nodes of a restore now dial the old ones](stalled_server_misses_restore.md) (H5). In 0.2 the members went on only because nobody told them.

**Why it stays.** The same steps are a real restore whose new node is down for a while, and whose old nodes come back. If those serve on, servers allow what the restored cluster has revoked.

| option | why not |
| --- | --- |
| Tell the old nodes only during the new node's first run. | One restart would bring those stale answers back. |
| Tell them only once the restored cluster has taken a change. | Until then the old nodes would acknowledge revocations that the new cluster's servers never get. |

**Test.** Without the flag the script passed 3 times of 3. The cluster's `a_rehearsal_can_be_inspected_and_neither_takes_nor_stops_a_server_that_lists_its_node` has a true rehearsal, and `the_new_nodes_retire_an_old_one_that_no_server_could_tell` a true restore.

**Cost.** Whoever gives the flag by mistake retires the real cluster as soon as the new nodes reach it. That erases nothing.

# A lone node lost its state to a bad file of idempotency keys

State: mended.

**How it showed.** An independent tester of storage flipped one bit under a running node. It logged the damage every 10 s and went on acknowledging, and a clean restart set all its state aside.

**Cause.** The keys are not in memory, so each new snapshot handed the bad file on.

**Fix.** [The node keeps a spare of each such file](../lone-node-mending.md#the-keys), and writes the bad one anew from that.

**Test.** `a_lone_node_loses_nothing_to_bad_files_of_keys`, in `disks/layers.rs`.

**Cost.** A lone node needs twice the disk space for its keys, and copies them at each start.

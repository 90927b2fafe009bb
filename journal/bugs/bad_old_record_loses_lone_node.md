# A lone node lost its state to a bad record in its log

State: mended.

**How it showed.** An independent tester of storage flipped one bit in a record that the snapshot already covered. After a clean restart all the state was set aside. A bad format file did the same.

**Cause.** The node checked only its snapshot, and a start reads the log and the format file too.

**Fix.** [It checks those as well](../lone-node-mending.md#the-log), and writes them anew from memory.

**Test.** `a_lone_node_loses_nothing_to_a_bad_log` and `a_lone_node_loses_nothing_to_a_bad_format_file`, in `disks/layers.rs`, and `disk/tests/mending.rs` in `inforce-log`.

**Cost.** A lone node reads its log at each check and before it stops. Writes wait while a bad log is written anew.

# The word of an excused node had writes acknowledged before they were in force

State: mended.

**How it showed.** Two disks of three went back by 200 entries, and an operator excused the third node, which kept the origin. That node then woke for a moment. Afterwards each of 6 revocations was acknowledged after exactly 1.5 s, while a frozen server's lease of 2 s had yet to run out.
The server had just begun to refuse each time, so no stale answer was seen. Two bad disks are more than inforce [assumes](../../docs/guarantees.md#assumed), but H1 is meant to keep such histories apart even then.

**Cause.** [A node that has waited 1.5 s](lagging_follower_replies_late.md) took any node's word for what was in force, by origin and position alone, and kept the highest for good. A vouch carries the log's hash, which a node cannot check for entries that it has yet to apply.

**Fix.** Only the leader's word counts, since its log is the one that has the write. A node's latest word replaces its earlier ones, and is forgotten with its link.

**Test.** The node's `a_follower_that_lags_replies_once_another_node_finds_the_write_in_force_and_no_sooner`.

**Cost.** A follower that lags, and knows no leader, waits until it has caught up or there is one.

**Review.** By reading, a deposed leader's word is still true, and an excused node cannot be taken for the leader, since its term is lower. No early acknowledgement was found.
A follower that heard a new leader's word before it knew who led [went on waiting](leaders_word_comes_too_soon.md), which is mended. The excused node of this scene [crashed](excused_node_keeps_lost_entries.md), which was another bug.

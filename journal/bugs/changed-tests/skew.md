# The test that changed with the allowance for skew

See [the bug](../../testing-restores-and-pauses.md#what-the-scene-pauses-found-in-the-new-rules). No second reader has checked this yet.

| test | change |
| --- | --- |
| `rounds::a_node_waits_out_the_skew_between_hosts_too_and_never_more_than_the_longest_lease` | It demanded a wait of exactly 50 ms more, which was too short. It demands exactly 60 ms, and that this covers the skew at C2's rates. |

A second model has read this change, and found the new test right and stricter.

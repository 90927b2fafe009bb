# Tests that changed when others were added for earlier fixes

| test | change | verdict of a second reader |
| --- | --- | --- |
| `the_reason_for_an_exit_is_not_dropped_behind_a_backlog` | Its body has moved into a function, which the test of a panic shares. Its steps and assertions are the same. | As strict, by reading: the same report, the same line, and the same count of 1. |
| `a_long_pause_does_not_hide_a_short_one_just_before_it` | It demands the same positions of the function that requests call, in place of a helper which that function has absorbed. | Stricter, by reading: both positions are the same, and a prompt barrier with a later one must now lose to them. |
| `expiry::nor_does_a_node_go_by_the_earlier_of_two_clocks` | It goes on to start a server, and demands that this refuses too. | Stricter, by reading: the earlier assertions stand, and any answer but a refusal fails at once. |
| the false clocks of `expiry::` | The restart of one node has moved into a function. | As strict, by reading: the same 5 steps in the same order. |

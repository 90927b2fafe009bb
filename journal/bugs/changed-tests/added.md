# Tests that changed when others were added for earlier fixes

| test | change | verdict of a second reader |
| --- | --- | --- |
| `the_reason_for_an_exit_is_not_dropped_behind_a_backlog` | Its body has moved into a function, which the test of a panic shares. Its steps and assertions are the same. | none yet |
| `a_long_pause_does_not_hide_a_short_one_just_before_it` | It demands the same positions of the function that requests call, in place of a helper which that function has absorbed. | none yet |
| `expiry::nor_does_a_node_go_by_the_earlier_of_two_clocks` | It goes on to start a server, and demands that this refuses too. | none yet |
| the false clocks of `expiry::` | The restart of one node has moved into a function. | none yet |

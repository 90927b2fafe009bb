# Existing tests that changed with the fixes to very large requests

| test | change | verdict of a second reader |
| --- | --- | --- |
| `known_issue_the_largest_request_holds_the_log_for_over_a_second` | It expected over 1 s of CPU time, which a fast machine might no longer take. `known_issue_the_largest_request_holds_the_log_for_all_of_its_work` sends the same request, and expects it to take over 4 times as long as one with a 25th of its changes. It took 37 times as long. | The change was needed, but the ratio alone showed no broken promise. The assertion of 1 s is back, ahead of the ratio, and fails with 1.7 s. The test can now pass only if both hold. It times one such request, where the old one took the longest of three. |

The second reader put that assertion back. Another found the test stricter for it, and no less sure to fail as expected, since either assertion suffices.

These changed when a very long request got a second thread and the right of way. None of them lost an assertion.

| test | change | verdict of a second reader |
| --- | --- | --- |
| the log's cluster tests | Their machine also panicked if a command of 2 MiB shared its batch. | It was stricter. The rule served only to send a delta early, and [went with that](../skipped_entry_was_served.md), as did the two tests of those. The machine is as it was before. |
| `very_long_commands_go_in_order_with_rests_between_and_others_pass` | It passes the new count of leftovers, which is 0. | Needed, and as strict: the times are the same. It fails if a rest waits although nothing is left over. |
| the oracle | Every fourth entry is applied on two threads. | As strict, by reading. The assertions are the same, and now also hold the second thread to the model. |
| the harness of SCIM's tests | It calls both halves of what was `Directory::follow`. | Needed, and as strict, by reading. It notes the groups after `forget_vacated`, and a node before, but the two change different fields. |

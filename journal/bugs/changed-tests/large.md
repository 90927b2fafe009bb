# Existing tests that changed with the fixes to very large requests

| test | change | verdict of a second reader |
| --- | --- | --- |
| `known_issue_the_largest_request_holds_the_log_for_over_a_second` | It expected over 1 s of CPU time, which a fast machine might no longer take. `known_issue_the_largest_request_holds_the_log_for_all_of_its_work` sends the same request, and expects it to take over 4 times as long as one with a 25th of its changes. It took 37 times as long. | The change was needed, but the ratio alone showed no broken promise. The assertion of 1 s is back, ahead of the ratio, and fails with 1.7 s. The test can now pass only if both hold. It times one such request, where the old one took the longest of three. |

The second reader put that assertion back. Another found the test stricter for it, and no less sure to fail as expected, since either assertion suffices.

These changed when a very long request got a second thread and the right of way. None of them lost an assertion.

| test | change | verdict of a second reader |
| --- | --- | --- |
| the log's cluster tests | Their machine also panics if a command of 2 MiB shares its batch. | not yet checked |
| `very_long_commands_go_in_order_with_rests_between_and_others_pass` | It passes the new count of leftovers, which is 0. | not yet checked |
| the oracle | Every fourth entry is applied on two threads. | not yet checked |
| the harness of SCIM's tests | It calls both halves of what was `Directory::follow`. | not yet checked |

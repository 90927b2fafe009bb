# Changed tests: clocks and certificates

This change came with [the fix for clocks that are behind](../clock_before_certificates.md).

| test | change | why | verdict |
| --- | --- | --- | --- |
| `enrolment::a_server_keeps_no_certificate_from_a_node_whose_clock_is_days_ahead` | It is now `a_server_keeps_no_useless_certificate_from_a_node_whose_clock_is_wrong`. Its 6 rounds stand, and 6 more follow with that clock 200 days behind. | A certificate from a clock that is ahead now works, so the first rounds no longer need the server's trial of it. One from a clock that is behind has expired, and does. | **It was weaker**, and hid [a bug](../postdated_certificate_outlasts_its_lifetime.md): the first 6 rounds no longer showed that a server keeps no postdated certificate. The test now also demands that the node which is ahead declines, and that each certificate kept is valid by the right clock. The 6 new rounds are needed for the trial, by reading. |

Another reader checked those additions by reading, and found the test stricter for them. Every earlier round and assertion stands. Only the refusal for the clock satisfies the new step, and the node gives it before it throttles, so the rounds that follow are not held up.
The step also ensures that the node has heard another clock before the rounds begin, so the new assertion of validity hangs on no race.
The tests in `credentials/dates.rs` gained a case and some helpers, and their earlier certificates and assertions are the same.

# A server that was far behind could take much longer than 5 s to answer again

State: mended.

**How it showed.** A server missed an import of 100 MB, and its connections then kept breaking for 10 s. It answered 24 s after the network was sound, in a debug build. Promise 18 allows 5 s. It refused meanwhile, and gave no stale answer.
A server with 8 private caches that had missed as much needed no broken link for that.

**Cause.** A node sent each server 512 MiB of the log's past at once, and then 4 MiB a second, so that one server cannot take its bandwidth. What was written to a link that then broke counted too. The server's far larger allowance for snapshots lay unused meanwhile.

**Fix.** The past is paid for from the allowance for snapshots, which is 8 GiB and then 32 MiB a second. The old allowance is now a reserve for a link that has already carried 64 MiB, so links that keep breaking early cannot use it up.
However long they have broken, the first sound link gets those 64 MiB in 2 s, and the rest of the window at its own speed. While snapshots have left the server in debt, any link may use half of the reserve, and add 24 MiB a second to the debt. The most that a server can take is still 36 MiB a second.

**Test.** `a_servers_8_private_caches_catch_up_in_time_once_broken_links_have_spent_the_allowance`, in `feed/src/shares.rs`. The reserve and the debt gave way to [lanes](../relay-runtime.md#one-share-for-each-server), and the tests that the review names went with them.

**Cost.** Catching up uses the allowance for snapshots, but never runs it into debt. It can make a debt that snapshots have left last up to 4 times as long.
Caches of one server share the rate once they have taken 8 GiB from a node, which is [an open bug](spent_allowance_delays_recovery.md).

**Review.** A server in debt for snapshots could still spend the whole reserve on broken links, and then caught up at 4 MiB a second. That is mended as above. The tests are `so_it_does_while_the_server_is_in_debt_for_snapshots` and `a_debt_for_snapshots_is_repaid_however_much_of_the_past_is_taken_meanwhile`.
By a further reading, the credit is below the rate at which the debt is repaid, for any number of caches, so a snapshot is put off and never kept away.

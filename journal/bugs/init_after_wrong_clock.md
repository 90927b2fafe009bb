# Servers took a new cluster for an earlier one, if `init` ran on a clock that was behind

State: mended.

**How it showed.** Every node was emptied, and `init --force` ran while their clocks were 10 minutes behind. The server ignored the new nodes and refused. It would have followed old nodes that returned, and allowed what the new cluster had revoked.
By reading, [a restore](restore_after_wrong_clock.md) had the same fault if the servers followed a cluster that `init` had founded after the backup.

**Cause.** `init` went by clocks alone. A restore went above the servers' terms, but the terms of a history from `init` begin at 1, and so say nothing of its generation.

**Fix.** A cache that refuses reports its generation. `init` and a restore go above every generation that the new nodes have heard of, by up to a year. Such an `init` begins in that term, and a history is never dated before its term.
Nothing can link the two if no server has reached the new nodes, and `init --force` does not wait for one. That was [mended later](misdated_history_lets_old_nodes_return.md), and servers no longer go by dates.

**Test.** `a_server_follows_a_forced_init_on_clocks_that_are_all_behind`, and `an_init_on_a_clock_that_is_behind_is_later_than_what_the_servers_follow` in `inforce-log`.

**Cost.** A lease request is 1 byte longer, or 6 while its cache refuses. A server that lies can date a new cluster up to a year ahead.

**Review.** By reading, the date comes from the entry's term and stamp alone, so all nodes agree on it, and a first `init` that no server has spoken to is as before. The cluster test passed 13 runs of 13, and the log's 88 of 88.

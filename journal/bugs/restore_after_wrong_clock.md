# After one wrong clock, servers took a restored cluster for an earlier one, and went back to the old nodes

State: mended.

**How it showed.** A forced excuse ran on an operator's machine that was 2 days ahead. A restore from an older backup then got a lower generation. The server ignored the new nodes, and when two old ones returned, it allowed what the new ones had revoked. A restore on a clock that is behind did the same.

**Cause.** One machine's clock dated each founding, and nothing else linked a restore to a history that was founded after its backup.

**Fix.** A restore, a skip and a forced excuse go by the median of several clocks. A restore also goes above the highest term that any server has reported to the new nodes.

**Test.** `a_restore_on_a_clock_that_is_behind_is_later_than_what_the_servers_follow` and `one_wrong_clock_does_not_date_an_excuse`, in `inforce-log`.
There, `an_init_or_a_restore_is_dated_by_the_median_of_the_clocks` fails if the founder goes by its own clock.

**Cost.** A server that lies can date a restored history up to a year ahead. Servers [no longer go by those dates](misdated_history_lets_old_nodes_return.md).

**Review.** By reading, the servers' terms said nothing of a history that `init` had founded, and `init` itself heeded no server. [Both are mended](init_after_wrong_clock.md).

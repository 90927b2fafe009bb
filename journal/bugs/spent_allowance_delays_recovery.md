# A server that had spent its allowance for downloads could take over 5 s to answer again

State: mended.

**How it showed.** In virtual time, a server's 8 private caches had each missed 100 MiB, and their links to one node kept breaking for 30 s. Once the network was sound they needed 17 s to catch up, where promise 18 allows 5 s. They refused meanwhile, and gave no stale answer.
After a crash loop, a server was also refused every snapshot until it had paid for the earlier ones.

**Cause.** A node sent each server 8 GiB at once, and then 36 MiB a second for all its caches together, so that one server cannot take the bandwidth that all others need. Broken links and repeated loads count, since a node cannot tell them from an attack.
[An earlier fix](far_behind_server_answers_late.md) keeps a reserve that brings one cache back in time, but not many.

**Fix.** A node has one more bucket, the *surplus*, of 512 MiB a second for all servers together. A server that has spent its allowance draws on that, in turns of 4 MiB with the others that have, however many links each has. Its own 36 MiB a second are still its own.
A server in debt is no longer refused a snapshot. It pays for each frame before that goes, as it does for the log's past, and 16 MiB to begin. So it leaves no debt on the surplus for others to wait out.

The rate is the least that will do. A hostile server can replay any recovery, so a node that brings 8 caches a whole window of 256 MiB each within 5 s, whatever came before, has to let it take 410 MiB a second. What can be bounded is the sum over all servers, and each one's share.

**Test.** `private_caches_catch_up_in_time_once_broken_links_have_spent_the_allowance` was the expected failure. It is in `node/src/feed/pieces.rs`, with `so_they_do_with_a_whole_window_each_and_a_debt_for_snapshots`.
`a_greedy_server_with_64_links_leaves_another_its_share_of_the_surplus` and `greedy_servers_get_512_mib_a_second_beyond_their_allowances_in_all` hold the limit. Both failed while servers took pieces of 64 KiB from the surplus as they woke.
`a_server_that_is_overdrawn_is_sent_a_snapshot_but_pays_as_it_goes` and `a_server_that_is_overdrawn_begins_8_snapshots_at_once_but_not_thousands` are in `node/src/feed/snapshots/tests.rs`.

**Cost.** One hostile server can take about 550 MiB a second from a node in place of 36, which fills a link of under 5 Gbit/s. It can keep one thread writing snapshots, which it could do only part of the time. Each further one adds 36 MiB a second, as before.
The surplus is finite, like a link. If servers that have all spent their allowance need over 2.5 GiB from one node at the same moment, they take over 5 s.

# A server that was far behind ran up a debt that it could never repay

State: mended.

**How it showed.** A server missed an import of 100 MB, and its connections broke for 10 s. It still refused 50 s after the network was sound, and after a restart.

**Cause.** A feeder charged up to 256 ranges to the server's allowance before it sent any, on credit, and then slept. The cache left the quiet feeder, and was charged again at the next.

**Fix.** A backlog goes in pieces of about 64 KiB. Each waits in line for the allowance, and is charged only when it is sent, so a link that ends leaves no debt. While a piece waits, the cache gets an empty part every 100 ms, and so keeps its feeder however many links share the allowance.

**Test.** `links_that_break_are_charged_only_for_what_they_carried`, in `feed/src/feed/pieces.rs`, fails if a node charges for a whole range before it sends any. No test holds the same in a relay's `turns/bulk.rs`.
A spent allowance now leaves no debt, and only bounds what is under way. `feed/src/shares.rs` holds that for both, in `a_servers_8_private_caches_catch_up_in_time_once_broken_links_have_spent_the_allowance` and `none_of_a_servers_64_links_falls_quiet_while_they_share_one_lane`.

**Cost.** On a feed link a part may now be empty, and grants may come between the parts of a range. That such a server still took longer than 5 s was [another bug](far_behind_server_answers_late.md).

**Review.** By reading, grants between the parts of a range are safe: a lease counts from its request, and is usable only once the published state contains its floor. An empty part is always followed by a range, and is never sent within a snapshot, where it would mean the end.

# A slow server changed feeders in the middle of a range, for ever

State: mended.

**How it showed.** A server got 300 kB a second, and one request brought 3 MB. After 62 s it had been sent 19 MB, and still refused.

**Cause.** The nodes warned it that it was late, and one period of 125 ms without a whole part of 64 KiB made it try another feeder. Under 128 kB a second, the feed also passed for quiet.

**Fix.** Any KiB of a range counts as news. A cache may still try each other feeder once, since a feeder's link may be what crawls. After that it leaves a range only if it stalls, and each new start doubles the pause that it bears, up to 4 s.

**Test.** The protocol's `a_cache_keeps_its_home_for_as_long_as_a_long_range_trickles_in` fails if bytes are no news. `a_range_with_long_pauses_is_borne_in_the_end_and_one_that_has_stopped_is_still_given_up` fails if the patience does not grow. `link` has `a_long_message_shows_progress_before_it_is_whole`.
No test follows that news from the link to the replica, or holds the same for a relay's source.

**It came back with [the lease tree](../lease-tree.md).** A cache without a lease bore pauses of only 0.8 s. With pauses of 1 s it changed homes 26 times in 20 s. If the grants paused too, it bore only 250 ms.
The first limit now doubles up to 2 s. And each home that is left in the middle of a range doubles the silence that the next is forgiven, from 500 ms, once it has sent part of that range. A link that is silent for 2 s is still dialed anew, as H4 demands.
The tests are `a_range_is_not_begun_anew_for_ever_whatever_pauses_a_living_link_makes` and `a_long_range_arrives_over_a_line_that_keeps_pausing`.

**Cost.** If two feeders in a row fail in the middle of one range, the second is left after about 1 s and not 500 ms. If the second only crawls, it is kept until that range has arrived.

**Review.** A second reader found that a cache stayed with a second feeder that crawled, for hours if need be, although a third was sound. It now tries each node before it blames its own line. On a slow line that costs 1 more start of the range with 3 nodes, and 3 more with 5.

**Second review.** By reading, every feeder that is left in the middle of a range counts, so a cache on a slow line becomes patient even while some nodes are down. Nothing was found.

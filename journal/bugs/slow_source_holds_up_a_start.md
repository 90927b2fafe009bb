# With `--share`, a slow server held up the start of others for up to 45 s

State: mended.

**How it showed.** The guarantees had come to except this from promise 18's 5 s. A server that passed the state on at little over 4 MB/s kept all who loaded from it waiting for 45 s. One that fell silent cost them 2 s, plus 1 s for each server before it in the chain.

**Cause.** A cache left its source only if that fell below 4 MB/s, or after 45 s. A higher least speed would not do: [honest waves ran at only 18 to 25 MB/s](../sharing-snapshots.md), and would all have gone to the nodes, whose links are slower still for so many.

**Fix.** A cache compares its source with what the node can give at that moment. Once the source has lost 2 s against a speed of 80 MB/s, the cache asks the node for a sample of 512 KiB. It turns to the node if that comes twice as fast as the source's last 4 MiB.
Each further hop adds 150 ms, so that the nearest caches go first, and the last of 1,200 waits for 3.35 s. As more caches turn to the node its samples get slower, so a wave that the node's own link holds up stays in its tree.

**Test.** The cache's `a_slow_source_holds_up_a_start_for_under_five_seconds`, `a_silent_source_far_from_the_node_holds_up_a_start_for_under_five_seconds` and `a_slow_source_is_kept_if_the_node_is_no_quicker_and_the_node_is_seldom_asked`, on real links with a clock that the test moves. The node's `a_cache_gets_a_few_samples_and_can_still_fall_back_but_gets_no_more_of_them` holds the other end. No wave on separate machines has been measured since.

**Cost.** On a share link, `Resume` has become a variant of `Fallback`. In a slow wave each cache may take 4 samples, or 2 MiB, from its node, and a node with bandwidth to spare sends more than one copy.

A source is still kept while the node is not twice as quick. That is no defect: loading takes the state's size over the speed of a link, so no design in which a server holds every permission can keep it within a fixed time.

**Review.** By reading, a sample that is given up on is read off before anything else from the node, and no frame of a sample reaches the state. A node that failed while it was sampled ended the load, [which is mended](failed_sample_ends_a_load.md). Nothing else was found.

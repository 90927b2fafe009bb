# A cache that can send but not receive can delay a write by 1.25 leases

State: open.

**How it showed.** The guarantees had come to except this from promise 5's one lease. It takes a cache that has no peers, or over 25% of the fleet.

**Cause.** Such a cache asks once more, a quarter of a lease after the cut. The nodes cannot know that their replies are lost, so a write must wait for that lease too.
They shorten it by as long as the cache has been behind its peers, but here there are no peers that are ahead.

**Fix.** None, and none has been tried. Shortening a lease by as long as the cache has been behind the node would close it. But that would also shorten the lease of every healthy cache while a write is on its way, and so risk refusals, to save 25 ms of a lease of 100 ms.

The other exceptions for overload are no defects, and [the guarantees](../../docs/guarantees.md#when-servers-refuse) say why no design can do without them. Refusals behind very large requests belong to [another bug](one_request_holds_the_log.md).

**Test.** The protocol's `known_issue_a_deaf_cache_with_no_peers_delays_a_write_for_over_one_lease` is expected to fail. It moves the clock itself.

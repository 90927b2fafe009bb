# 9,600 private caches on one machine can collapse

State: open. No test holds it, since it needs 32 real cores.

**How it shows.** In [four runs](../runs/cadence-and-crowds.md#9600-private-caches) of `inforce-lab bench storm --shape private`, healthy servers refused 23 to 38% of their checks, and writes waited for seconds. No answer was stale or wrong. The host withheld about 2 cores on average.

**The cause is not known.** This shape needs nearly every core at the longest round of 250 ms, so the guard against overload has nothing left to give. It [collapsed before](overload_feeds_itself.md#leases-that-outlast-a-stall) when a host withheld cores, and [refused nothing](../runs/new-loop-and-storage.md) in three runs of `e54d61be`.
Their build also paced the urgent turns of steady caches, and shed caches sooner among crowded relays. Both have since been taken back for this shape.
In [three later pairs with 0.3](../runs/tuned-figures.md#waits), both builds collapsed in the pair whose host withheld most, the new one more badly. In the other two, the new build refused nothing.

**What to do.** Give a machine with many workers an agent, so that they share one cache.

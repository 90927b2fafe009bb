# When two nodes freeze under a large fleet, healthy servers refuse

State: open. No test shows it: `verify` freezes two nodes of 5 under a small fleet, and passes.

**How it showed.** The leader and one more node of 5 were frozen for 5 s, under 10,000 `steady` servers [on separate machines](../where-the-time-goes.md#the-finished-release). Healthy servers refused 3,721 checks of 37.5 million, and the longest write took 989 ms. An earlier build, on other machines, had refused none.

On one machine, with 1,200 servers in 3 distant sites, the benchmark's `node-site-frozen` [did not end in any of 3 runs](../runs/final-figures-0.4.md#distant-sites), with about 28 cores busy. Release 0.3 ended its one run, with waits of 37 s and 21% of the checks refused. Release 0.2's longest wait had been about 1 s.

**Cause.** Unknown on separate machines. On one machine, an independent study traced it to [the seals after a thaw](thaw_makes_every_cache_seal_again.md) and [the cost of a refusal](refusals_starve_their_cache.md).

**Fix.** Those two are mended. Seals are cheap on separate machines, so they do not explain the refusals there.

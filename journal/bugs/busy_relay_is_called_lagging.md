# `status` and `doctor` called a healthy relay lagging

State: mended.

**How it showed.** Our own runs under steady writes showed it.

**Cause.** A node judged a relay by the lowest position that any of its servers may answer from. So servers that were busy applying changes made their relay look late.

**Fix.** A relay's report also says how far it has got itself, and it is lagging only if that is late too. Slow servers are named as before. The fix was shown on the protocol's model network, and the runs on real processes were not repeated.

**Test.** `a_relay_is_called_lagging_only_when_it_is_behind_itself`, in the protocol's `failures/sites.rs`.

**Cost.** Each report carries one more position.

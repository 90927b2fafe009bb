# A scope's expiring grants took ten times its share of the nodes' memory

State: mended.

**How it showed.** A grant that expires counted as 18 bytes of a scope's daily share, and takes about 200 on each node. So one day's share could take over 1 GB.

**Cause.** The share counted what a server holds. A node also keeps each expiry in two trees.

**Fix.** An expiry costs a share 200 bytes. Shares shrink with the state's size, which expiries hardly raise, so scopes can also add no expiry once all of them together take 87.5% of the ceiling.
The right `change` has no share, and its expiries are still limited only by the ceiling.

**Test.** `a_scope_pays_for_an_expiry_what_it_takes_on_a_node`.

**Cost.** With the default ceiling, a scope can add about 500,000 expiring grants a day, where it could add 6 million.

**Review.** By reading, the new limit refuses only a request that writes an expiry. The expiries of `change` [got a ceiling later](unscoped_expiries_outgrow_the_ceiling.md).

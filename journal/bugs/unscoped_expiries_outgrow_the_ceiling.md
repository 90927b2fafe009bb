# Expiries that were set with the right `change` could fill the nodes' memory below the ceiling

State: mended.

**How it showed.** Under a ceiling of 100 kB, an administrator with `change` made 2,000 expiring grants, whose expiries took about 400 kB on a node.

**Cause.** The ceiling counts what a server holds, which is 8 bytes of an expiry's 200. [Only scopes paid for the rest](expiring_grants_outgrow_their_share.md).

**Fix.** The expiries have a ceiling of their own, 1.5 times the state's, with the same warning and alert. By default that fits 31 million, so half of 60 million grants may expire.
Beyond it, a new grant that expires is refused. A block, or a grant that exists, can still be given an end: by root without limit, and by others out of their daily reserve, which is 5,000 expiries.
Without that bound, granting first and adding the end afterwards would get around the ceiling. A full state now takes such an end too.

**Test.** `expiries_without_a_scope_stop_at_a_ceiling_of_their_own`, `full_expiries_let_a_grant_be_given_an_end_from_a_reserve_or_by_root` and `the_defaults_fit_3_million_users_and_60_million_grants_of_which_half_expire`.

**Cost.** More than 31 million expiries need a higher ceiling, and the warning comes at 23 million. The status has a new field, `expiry_bytes`, and there is a metric of that name.

**Review.** By reading, a request that sets no expiry is never refused by this ceiling, so no revocation or lock-out is. An import of 60 million grants that all expire needs twice the default ceiling, and is told so. The test of the defaults runs at a thousandth of the hospital's size. Nothing else was found.

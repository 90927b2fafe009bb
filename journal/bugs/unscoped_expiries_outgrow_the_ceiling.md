# Expiries that are set with the right `change` can fill the nodes' memory below the ceiling

State: open.

**How it showed.** Under a ceiling of 100 kB, an administrator with `change` made 2,000 expiring grants, whose expiries take about 400 kB on a node.

**Cause.** The ceiling counts what a server holds, which is 8 bytes of an expiry's 200. [Only scopes pay for the rest](expiring_grants_outgrow_their_share.md).

**Fix.** None was tried. The limit that scopes have would, by default, refuse an import of 60 million grants if a third of them expired, and would refuse to put an end on a grant that has none. It needs a ceiling of its own, with a warning.

**Test.** `known_issue_expiries_without_a_scope_outgrow_the_ceiling` is expected to fail.

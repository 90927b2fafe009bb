# An identity provider's users filled the nodes' memory, whatever the ceiling

State: mended.

**How it showed.** Under a ceiling of 1 MB, a provider made 30,000 users in 35 s. The node then took 1,600 MB, even after a restart, and `status` said that the state had 0 bytes.

**Cause.** The size counted only what servers hold, and the directory is only on the nodes.

**Fix.** The directory has a size of its own, which may reach the ceiling. From there on a request that would add to it is refused, but deletions and deactivations apply. `status`, a metric and the alert show it.

**Test.** `the_directory_stops_at_the_ceiling_and_still_takes_what_removes_or_protects`. The test that attacks every route, in the cluster's `budgets.rs`, tries each write to the directory too.
`a_directory_that_fills_up_is_reported_beside_an_empty_state` covers `status`, and `deploy/tests/alerts.yml` the alert.

**Cost.** A lower ceiling now limits the directory too: 3 million users need about 2,200 MB, and each membership 96 bytes more. The status has a new field, `directory_bytes`.

**Review.** By reading, a full directory refuses no deletion, no deactivation of one of its users, and no request that only removes members. It does refuse a user who is created as inactive, and a request that adds more members than it removes. With the default ceiling, 3 million users leave room for about 18 million memberships, and the warning comes at about 8 million.

# Deactivations by SCIM's PUT committed one at a time

State: mended.

**How it showed.** With 100 ms between the nodes, 10 deactivations that were sent together committed 0.4 s apart. At 10 ms for a commit, a burst of 20,000 through one node would have taken 200 s.

**Cause.** [The quota for renames](change_admin_stalls_lockouts.md) applied to every request that mentions a `userName`, and a PUT always does.

**Fix.** The node looks the user up first, and a request that gives the name which they have is no rename. If a rename gets in between, only the first such request moves anything back.

**Test.** `scim::deactivations_by_put_do_not_wait_for_each_other`.

**Cost.** Such a request takes the state's lock for one look-up.

**Review.** A second reader found nothing, by reading.

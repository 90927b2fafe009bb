# A server that starts beside relays that cannot serve does not turn to the nodes

State: open.

**How it showed.** Independent testing of `a1a4c50e` restarted an agent while its site's relays ran, but were cut off from the nodes. At `3a806dc3` its workers still had no answer for 5.3 s, and 28 checks were refused.
An independent tester of the operator's tools found a longer case at `aab1c9f3`. If the relays have restarted too, and so have no state, a server that must load waits for them.

**Cause.** A new cache has no deadline yet, which `Homes::best` takes for a long outage. It then bars each node for 3 s, to spare the site's line. In the second case the loader spares the nodes for up to 60 s, as long as a relay takes its link.

**Fix.** None was tried. Stopping the relays sends their servers to the nodes.

**Test.** `known_issue_a_new_cache_waits_for_relays_that_are_cut_off`, in the protocol's `failures/sites.rs`. The second case has none. A cluster test of it, which `75269bdb` has, did not always show the bug: in one run the server loaded at once. We have not found why.

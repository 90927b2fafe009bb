# Following the advice for a stopped provider took away its right to deactivate

State: mended.

**How it showed.** `inforce status` told the operator to appoint a stopped identity provider "again with --outside-directory". After `inforce admin appoint okta --outside-directory`, the provider had no rights, and its deactivations got a 403, so people who had left kept their access.
Only a holder of `provision` counts as a stopped provider, so by reading, the warning and the alert ended too.

**Cause.** An appointment replaces all of an administrator's rights. Five messages, the runbook and the page on SCIM named only the flag that was missing.

**Fix.** Each of them now names `--provision` too, or says to give all the rights again. All five messages were read on real processes, and a provider that was appointed as they say deactivated users again.

**Test.** `administrators::a_stopped_provider_goes_on_once_it_is_appointed_with_just_the_flags_that_status_names`, in the cluster tests, runs the flags that `status` prints. With the old advice it got a 403. No test holds the other four messages.

**Review.** A second reader found no race in the test, by reading. It passed 6 runs of 6, with 3 clusters on one core, and 4 of those runs had fixed leases.

# A provider's deactivation returned while a held session was open

State: mended.

**How it showed.** An independent tester of the core deactivated and renamed a user with 20,000 grants in one request. It returned after 0.13 s, and her session closed after 0.9 s. A deactivation that was sent again returned early too.

**Cause.** A write waited only for the holds that its own position took away. A staged request sends its deactivation ahead as another entry, and a resend has no key by which to find its first attempt.

**Fix.** A provider's update or deletion also waits for whatever an earlier position has left closing (L6).

**Tests.** The cluster's `a_resent_deactivation_waits_for_the_session_that_the_first_took_away` and `a_staged_rename_waits_for_the_session_that_its_deactivation_took_away`.

**Cost.** Such a reply may wait up to about 1 s for somebody else's session. The change is in force no later.

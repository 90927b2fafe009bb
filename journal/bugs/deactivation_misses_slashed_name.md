# The deactivation of a user whose name had a slash missed that name

State: mended.

**How it showed.** The identity provider created and then deactivated `LARKSPUR/ana`, and checks of `LARKSPUR/ana` were still allowed.

**Cause.** So that no user passes for a group, that user's subject was `user/LARKSPUR/ana`, which no application checked.

**Fix.** A `userName` with a slash is refused with a 400, which the provider reports. A deactivation beside a rename to such a name still applies.

**Test.** `no_user_has_a_name_that_their_deactivation_would_miss`, in the `scim` crate.

**Cost.** A provider whose names have slashes must map them to others.

**Review.** By reading, a creation and a rename get their subject from the one function that refuses a slash. Nothing was found.

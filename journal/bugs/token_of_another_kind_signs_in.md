# A logout token or a refresh token signed an administrator in

State: mended.

**How it showed.** An independent tester of clients sent tokens that the provider had signed for the nodes' audience, with the header `typ: logout+jwt` or the claim `typ: Refresh`. Both were accepted. A refresh token lasts far longer than an access token.

**Cause.** Only ID tokens were told apart.

**Fix.** A token is refused if its header or its claims name another purpose, or if it has `events`. Demanding `at+jwt` would be simpler, but few providers set it.

**Test.** `oidc::a_token_that_names_another_purpose_does_not_get_in`.

**Cost.** None is known. A token that says nothing of its purpose still passes for an access token.

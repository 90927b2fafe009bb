# A logout token or a refresh token signed an administrator in

State: mended.

**How it showed.** An independent tester of clients sent tokens that the provider had signed for the nodes' audience, with the header `typ: logout+jwt` or the claim `typ: Refresh`. Both were accepted. A refresh token lasts far longer than an access token.

**Cause.** Only ID tokens were told apart.

**Fix.** A token is refused if its header or its claims name another purpose, or if it has `events`. Demanding `at+jwt` would be simpler, but few providers set it.

The first fix read only `typ` and `token_use`, so a refresh token that was marked by `token_type` or `tokenName` still got in. Providers differ. ForgeRock's access tokens have `tokenName: access_token` beside `token_type: Bearer`, and Casdoor's refresh tokens have `TokenType: refresh-token`. So 5 claims are read, with no regard to case, `_` or `-` in name or value. Only a value that is known to mean another purpose refuses, since sound tokens have many.

**Test.** `oidc::a_token_that_names_another_purpose_does_not_get_in`.

**Cost.** A provider that puts `id`, `refresh`, `offline` or `logout` in one of those claims of an access token must stop. We know of none. A token that says nothing of its purpose still passes for an access token.

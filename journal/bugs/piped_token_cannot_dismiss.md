# A token that came through a pipe could dismiss nobody and revoke no token

State: mended.

**How it showed.** `inforce admin dismiss` and `inforce admin revoke-token` failed, with nothing changed, if `--token-file` was a pipe, as when a secret store prints the token.

**Cause.** Each makes one client to list the tokens that will end, and another to send the change. The second read the file again, and found it empty.

**Fix.** A command reads its token file once.

**Test.** The cluster test `a_token_that_comes_through_a_pipe_revokes_dismisses_and_appoints`.

**Cost.** None.

**Review.** A second reader dismissed an administrator on a real node with a piped token, and found nothing. By reading, both clients are made from the one value that keeps the token.

# The guard took a nurse's note for a request

State: mended. It was never released.

**How it showed.** An independent tester of the first fixes saved "Get help: call 112" and "Upgrade to HTTP/2 on Monday", and got a 400 for each.

**Cause.** The screen judged a line by its first bytes, and took `get` in any case, and any word that ends in a colon, for a method and a URL.

**Fix.** It judges [the whole line](../guard-unread-bodies.md#the-second-attempt). A note that is just "Upgrade to HTTP/1.1" is still rejected, since that is a valid request line.

**Test.** `a_note_that_begins_with_a_method_is_no_request`, in `sessions/guard/requests.rs`, and the tests in `smuggling.rs`.

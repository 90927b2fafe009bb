# A request in a body passed the guard's screen

State: mended, but for a request that names nobody in a half-read body.

**How it showed.** An independent tester of the first fixes began a body with `GET x`, and put a bare CR before the subject's header. Python's `http.server` ran the `DELETE` in it as the chief.

**Cause.** The screen looked at the first line alone, and took `GET x` for one at which a server gives up. It also had its own idea of where a head's lines end.

**Fix.** [It reads on behind any line that a server might answer, and no longer parses heads](../guard-unread-bodies.md#the-second-attempt).

**Test.** `a_body_that_the_application_leaves_unread_is_no_second_request`, in `sessions/guard/requests.rs`, and the tests in `smuggling.rs`.

**Cost.** A line that begins with the subject's header is rejected anywhere behind `HTTP/` or `GET`, and no longer only within a head.

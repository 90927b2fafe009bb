# An unread body ran as a second request, under another name

State: mended, but for a request that names nobody in a half-read body.

**How it showed.** The tests of 0.4 recorded it, and an independent tester of known bugs then ran the body of an allowed `GET` as a `DELETE` in another ward, 5 times of 5.

**Cause.** The guard relied on `Connection: close`, which that application ignored.

**Fix.** [The guard rejects a body that spells a request](../guard-unread-bodies.md).

**Test.** `a_body_that_the_application_leaves_unread_is_no_second_request`, in `sessions/guard/requests.rs`, and the tests in `smuggling.rs`.

**Cost.** Each byte of an upload is looked at. A raw upload that begins with a request line is rejected, and so is a capture of the application's own traffic.

# The guard gave a 502 when the application had closed a kept link

State: mended.

**How it showed.** An independent tester with other people's software got 258 failures in 3,000 requests with uWSGI and Django, and none through nginx alone.

**Cause.** The application closes after its reply without saying so, and the next request had already been sent over that link.

**Fix.** Only a request with a safe method and no body takes a kept link. If the link fails before the reply's head, the request is checked again and sent over a new one.

**Test.** `no_request_fails_because_the_application_closes_a_kept_link`, in `sessions/guard/requests.rs`.

**Cost.** Every other request opens a connection to the application.

# A denied upload failed somebody else's next request

State: mended.

**How it showed.** An independent tester with other people's software saw 6 of another person's 500 requests get a 502 from nginx.

**Cause.** The guard closed a connection whose body it had not read, and had not said so. nginx had sent the next request by then.

**Fix.** The rejection of a request with a body says `Connection: close`.

**Test.** `a_request_that_fails_says_whether_its_connection_ends_and_the_log_says_why`, in `sessions/guard/requests.rs`.

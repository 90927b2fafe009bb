# The guard turned two kinds of request down without a cause

State: mended.

**How it showed.** An independent tester with other people's software forgot a route's `subject_prefix`, and got a plain denial. A query with an unescaped quote got an empty 400, even in shadow. Neither left a line in the log.

**Cause.** A malformed name was mapped to a denial, and hyper's error was dropped.

**Fix.** The log gives the cause of both. The quote is still rejected, since hyper parses the request before the guard sees it.

**Test.** `a_request_that_fails_says_whether_its_connection_ends_and_the_log_says_why`, in `sessions/guard/requests.rs`.

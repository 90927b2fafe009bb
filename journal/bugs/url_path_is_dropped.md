# Every client dropped the path of a node's URL, and so could write to another cluster

State: mended.

**How it showed.** Behind a gateway, a revocation for `…/production` went to the cluster at the root. It was `verified`, and production still allowed.

**Cause.** Each client replaced the URL's path with the route's.

**Fix.** The clients in Rust, C, Go, Java, Node and Python, and so the command too, refuse a URL that has a path or a query.

**Test.** `test_a_url_is_refused_if_a_part_of_it_would_be_dropped` in `sdks/conformance/test_writes.py`. Its C case runs the Rust client.

**Cost.** A setting with such a URL, which used to work by accident, is now an error.

**Review.** Nothing was found by reading the Rust and Python clients, and Java's test passes.

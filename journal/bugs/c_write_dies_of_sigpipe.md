# `inforce_write` ended its host with `SIGPIPE` when a node closed the connection

State: mended.

**How it showed.** A C program whose node died during an upload was killed by the signal. Behind a forwarder that accepts and closes, one small write was enough.

**Cause.** The HTTP/2 client sends with `writev`, which has no `MSG_NOSIGNAL`. Rust, Go, Java, Node and Python ignore the signal for their whole process, and C does not.

**Fix.** On Linux the call blocks the signal on its own thread, discards one that it raised, and restores the mask. On macOS the sockets have `SO_NOSIGPIPE`, which was read but not run.

**Test.** `test_a_write_returns_though_every_connection_is_closed_under_it` in `sdks/conformance/test_hosts.py`.

**Review.** By reading, the call's runtime sends only on the caller's thread, and ends before the signal is unblocked. Nothing was found.

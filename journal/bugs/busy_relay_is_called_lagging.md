# `status` and `doctor` call a healthy relay lagging

State: open.

**How it showed.** Our own runs under steady writes showed it.

**Cause.** A node judges a relay by the lowest position that any of its servers may answer from. So servers that are busy applying changes make their relay look late. There may be other causes.

**Fix.** None was tried.

**Test.** `known_issue_a_relay_is_called_lagging_when_its_servers_are_busy`, in the protocol's `failures/sites.rs`.

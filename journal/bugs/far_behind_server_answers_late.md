# A server that is far behind can take much longer than 5 s to answer again

State: open.

**How it showed.** A server missed an import of 100 MB, and its connections then kept breaking for 10 s. It answered 24 s after the network was sound, in a debug build. Promise 18 allows 5 s. It refused meanwhile, and gave no stale answer.

**Cause.** A node sends each server 512 MiB of the log's past at once, and then 4 MiB a second, so that one server cannot take its bandwidth. What was written to a link that then broke counts too.

**Fix.** None was tried. Only [the debt that never ended](catching_up_never_ends.md) is mended.

**Test.** `known_issue_a_server_that_is_far_behind_catches_up_late_after_broken_links`, in `node/src/feed/pieces.rs`, is expected to fail. In virtual time, a range of 100 MiB that takes under 2 s with a fresh allowance takes 25 s after 10 s of broken links.

# Unread replies that repeated a long header filled a node's memory

State: mended.

**How it showed.** AuthZEN's routes repeat `X-Request-ID`, even in a 401. With ids of 30 kB and nothing read, a stranger took a node past 500 MB, and an administrator with no rights past 3,000 MB.

**Cause.** A reply was charged for its body alone.

**Fix.** Every reply is charged for its headers too, on nodes and agents. The id is copied, so that it keeps no larger buffer alive, and the header compressor does not keep it. The same attacks now reach 146 MB and 756 MB.

**Test.** Both cluster tests that attack every route, in `budgets.rs`, now have a stranger leave long headers unread.
The copy of the id has a test of its own, in `http/src/authzen.rs`.

**Review.** By reading, a write's small reply is still sent when its caller's budget is full. Nothing was found.

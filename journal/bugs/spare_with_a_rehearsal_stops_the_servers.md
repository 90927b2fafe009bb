# A spare node with a rehearsal's disk makes servers refuse

State: open.

**How it showed.** An independent script starts such a spare, names it as a `--peer`, and restarts the 3 members. The server then refuses, and the members still have the acknowledged change. It failed once at `1ba67a3f` and once at `db0c5aac`. It passes with release 0.2, and with the spare's disk emptied.

**Cause.** It is not traced.

**Fix.** None was tried.

**Test.** None yet.

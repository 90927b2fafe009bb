# An application that reloads by `exec` keeps its sessions unconfirmed

State: open.

**How it shows.** An independent tester of sessions and certificates had an application call `exec` while it had a hold. That closed its stream, and ended its session. The user's removals were `unverified` for all of the 20 s that were watched, and by the code they stay so until the process exits. They are `verified` with release 0.4, or if the application exits instead. The alarm is false, and nobody gets in.

**Cause.** `exec` keeps a process's id and its time of starting, which are all that the agent knows it by. `Census::has_gone` in [owner.rs](../../crates/cache/src/holds/owner.rs) needs that process to exit, and the new program has no hold's id to confirm. This is L9 as it is written, but the change from 0.4 was not foreseen.

**Likely fix.** None is known. A closed stream is no evidence, since a living application can close it and keep a session. Nor is `exec` itself, since a reload may pass its clients' sockets on. The new program would have to say that the old one's sessions have ended. No fix has been tried.

**Test.** `known_issue_an_application_that_reloads_by_exec_stays_unconfirmed`.

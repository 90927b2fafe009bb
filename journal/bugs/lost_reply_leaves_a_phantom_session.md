# A hold whose reply dies with its agent counts as an open session

State: open.

**How it shows.** An independent tester of sessions and certificates had a Python application take short holds in 8 threads, and killed its agent 25 times. The application then left every session. 40 s later, the user's removal still counted 10 sessions as `unconfirmed`, and it did so until the application exited.

With the agent in another PID namespace, as a sidecar is, 5 agents stayed missing. Everybody's removals were then `unverified`, even after the application had exited. The manual says that a restart with the same `--cache` needs nothing.

It is a race, which 4 threads with sessions of 10 ms did not hit in 25 crashes. Release 0.4 passes. The alarm is false, and nobody gets in.

**Cause, by reading.** `Holds::admit` in [holds.rs](../../crates/cache/src/holds.rs) enters the session in the register before the reply, as L9 demands, under an id that the agent chooses. If the agent dies in between, the application never learns the id, and so cannot confirm it. In the next agent, `Desk::inherit` makes it a leftover. If the process is hidden, `Clerk::succeed` waits for its confirmation for ever.

**Likely fix.** Let an SDK confirm by what it knows before it asks, which is the stream and the tag, or say that all of a stream's sessions have ended. No fix has been tried.

**Test.** `known_issue_a_hold_whose_reply_dies_with_its_agent_stays_unconfirmed`. A proxy between the Rust SDK and the agent withholds the reply until the agent is dead, so the test needs no luck. No test shows the sidecar's case.

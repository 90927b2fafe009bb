# After 1 s of silence from its agent, a process's stuck sessions were forgotten

State: mended. 0.3 has it.

**How it showed.** A session ignored its revocation, and was rightly `unconfirmed`. Its agent was then paused for just over 1 s. Every later removal was `verified`, and the session was still open. If the silence came before any revocation, one removal counted the session, and its repeat did not.

**Cause.** All five clients hung up a shared stream that had been silent for 1 s. An agent takes a closed stream for a process that has gone. Silence is also how an agent says that it has no lease, so a server that was [missing](../missing-servers.md) could return and report no session. The cluster tests missed it, since their client stays connected.

**Fix.** On silence a client revokes all its holds, as before, but hangs up only if none of its sessions is open. The other way was for the agent to watch the process in place of the stream. But it sees no process id across containers, and a confirmation that was lost would then count for as long as the process ran.

**Test.** `test_an_open_session_still_counts_after_its_agent_has_been_silent` failed in Python, Node, Go and Java, and `a_workers_open_session_still_counts_after_its_agent_has_been_silent` in Rust.

**Cost.** A confirmation is lost if the agent is paused for over 5 s. If a stuck session keeps the stream open through that pause, the other session can count as unconfirmed until the stream ends. This follows from the code, and was not seen.

# A session was forgotten when its stream closed, although its process lived

State: mended.

**How it showed.** Independent testers of leases and of the SDKs saw a removal become `verified` beside a stuck session in three ways: after a client's timeout of 1 s, after 150 s without nodes, and 213 s into a pause of the application.

**Cause.** The agent dropped a hold soon after its stream had ended, and took the end of a shared stream for the end of its process. In the last two cases it had closed that stream itself, as idle.

**Fix.** Such a hold stays until [there is evidence](../evidence-of-a-sessions-end.md). Where the process is hidden and the stream has to serve, the agent no longer times it out.

**Test.** `a_stream_that_its_living_application_has_closed_ends_no_session`, `a_closed_stream_counts_only_once_its_process_has_exited_or_if_that_is_hidden`, and the HTTP server's `a_connection_that_is_kept_is_never_idle`.

**Cost.** The holds of a client that dies at the agent's TCP port count until somebody deletes them, or restarts the agent and strikes the server off.

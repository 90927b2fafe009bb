# A write waited 1.7 s for a session whose agent had died

State: mended.

**How it showed.** An outside checker killed an agent just after a revocation, while a session on another server closed in 0.5 s. The write waited 1.7 s, and the manual says 1.25 s.

**Cause.** A node counted the 1.25 s from when the write's sum had last changed, and each confirmation changes it.

**Fix.** It counts from when the last of the sessions began to close. To count from the first posting would cut short a server that learns of the write late.

**Test.** `a_confirmation_gives_a_silent_servers_session_no_more_time_and_a_further_session_does`.

# A clean restart of an agent ends its sessions

State: open.

**How it showed.** Every upgrade of an agent disconnects the users who have a session open on that server, although their access has not changed. Their holds end as `not_current`.

**Cause.** A hold lives in the agent's memory, and its stream ends with the process. That errs on the safe side.

**Fix.** None yet. Taking the hold again is not enough, since a write in between must count the session, and access may have been taken away and given back.
The next agent would have to load the holds before it leaves in the old one's name, and sift the log since then. Each SDK would have to keep a session open through the silence.

**Test.** `known_issue_a_clean_restart_of_an_agent_ends_its_sessions`.

# Sessions that had ended counted as unconfirmed after their agent had frozen

State: mended.

**How it showed.** An independent tester of the SDKs froze an agent for 8 s. Six sessions ended at once and their processes exited, and a revocation 15 s later was `unverified`.

**Cause.** Each SDK gave a confirmation up after 5 s. The agent looked for processes that had gone only among its leftovers, and not among the overdue holds that no write had taken away.

**Fix.** The SDKs repeat a confirmation every 250 ms until an agent has heard it, and keep no process alive for that. The agent looks among both.

**Test.** `a_confirmation_that_no_agent_has_heard_reaches_the_next`, and for the other languages `test_the_next_agent_hears_of_the_sessions_that_have_ended_and_counts_the_others`.

**Cost.** The search takes at most 0.5% of the cache's thread, unless one round of it takes over 5 ms.

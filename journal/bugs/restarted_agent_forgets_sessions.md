# A restarted agent forgot open sessions, and their removals were verified

State: mended.

**How it showed.** An independent tester paused a guard with a connection open, and killed and restarted the agent. The removal was `verified` while the connection was open at both ends. An outside checker counted 188 such removals in one run. The manual had listed it as a limit.

**Cause.** Sessions were only in the agent's memory, and the next agent took the last off the record without knowing of them. Making room for new holds, and having over 10,000 leftovers, forgot sessions too.

**Fix.** [A register beside the region](../evidence-of-a-sessions-end.md) hands them to the next agent. A session that makes way becomes a leftover, and leftovers have no limit but that on new holds.

**Test.** In `sessions::evidence`: `an_agent_answers_for_the_sessions_of_those_before_it_until_they_are_confirmed`, and the tests of an exit and of a lost list. `very_many_sessions_take_few_messages_and_count_as_anybodys` now has 15,000. Making room has no test, since it takes 100,000 holds.

**Cost.** Two writes of 64 bytes to shared memory for each hold, and a read of `/proc` for each stream. A server whose last agent has left sessions of hidden processes stays missing until they are confirmed.

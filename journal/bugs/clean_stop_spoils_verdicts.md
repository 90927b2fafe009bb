# A clean stop of an agent that lately had holds makes removals unverified for 2 s

State: mended.

**How it showed.** An independent tester of verdicts stopped an agent 1 s after its only hold had been released. For 2.3 s every revocation was `unverified`, with one server unheard.

**Cause.** A cache stays on the rolls for 10 s after its last hold, and leaving does not strike it off. L7 has made an unheard server count towards the verdict.

**Fix.** A cache that leaves with no hold and no leftover sends its last tallies, and then says `SessionsEnded`. Its relays strike it off at once (L2). The same goes for a cache that loads afresh.
A cache that leaves a session open is unheard for 2 s, and then [missing](../missing-servers.md).

**Test.** The cluster's `an_agent_that_has_stopped_is_unheard_only_if_it_left_a_session_open`, and the protocol's `a_cache_that_has_left_is_unheard_unless_all_its_sessions_had_ended`.

**Cost.** A new message on the link from a cache to its relay.

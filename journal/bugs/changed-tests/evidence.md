# Changed tests: the roll call, and evidence of a session's end

Each of these demanded the behaviour that was the bug. Nobody else has checked the changes yet.

| test | change | why |
| --- | --- | --- |
| `nobody_waits_for_a_spare_that_turns_the_dial_away_nor_after_a_quick_restart` | The half about restarts is gone. | [Every start calls the roll](../../every-start-calls-the-roll.md). A cluster test demands that checks wait for it, and are not refused. |
| `the_holds_of_a_broken_stream_count_until_their_sessions_must_have_ended` | The later write must count the session, and must still not wait for it. | It demanded a clean receipt 2 s after the stream had broken, with no confirmation. |
| `a_killed_server_is_missing_until_its_next_agent_reports_or_an_operator_strikes_it_off` | The server must stay missing until the session is confirmed. | It demanded that the next agent clear a session that was still open. |
| `an_agent_that_has_stopped_is_unheard_only_if_it_left_a_session_open` | The application that has died is a process, which is killed. | The test only closed a connection to the agent's port. |
| `a_session_without_a_stream_ends_with_its_process_or_else_in_time` | Replaced by `a_closed_stream_counts_only_once_its_process_has_exited_or_if_that_is_hidden`. | Time ends no session. |
| `a_session_is_told_of_again_until_it_is_confirmed_or_its_process_has_gone` | It removes the session that the search has found. | The search no longer does so itself. |
| `very_many_sessions_take_few_messages_and_count_as_anybodys` | 15,000 sessions instead of 5,000. | Those beyond 10,000 were dropped. |

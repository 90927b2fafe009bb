# One application's holds can cost the others on its server

State: open.

**How it showed.** An independent tester of the core found two cases at `aab1c9f3`. An application that opened many streams of holds ended another application's sessions. And very many holds stalled their server. Neither was run again on later code.

**Cause.** At the agent's socket each connection counts as a caller of its own. When the places are full, the quietest stream makes way, whoever has the most.
The stall was not traced. From reading, a cache checks again every hold that a change may touch before it reports that change.

**Fix.** None was tried. Connections could be counted by their peer's process.

**Test.** `known_issue_one_applications_streams_evict_anothers`, in the crate `http`. The stall has none.

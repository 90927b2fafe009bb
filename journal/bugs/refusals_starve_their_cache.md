# A refusal cost 7 times an answer, so refusing workers starved the caches that they waited for

State: mended.

**How it showed.** An independent study of collapses measured 18 µs for a refusal, and 2.5 for an answer. Once 1,200 servers on one machine had begun to refuse, their workers took 29 cores of 32, the nodes fell from 3.2 cores to 0.3, and no relay got a lease for up to 40 s.

**Cause.** After each refusal a handle looked for its region's successor and for a dead agent. That is two `stat`s, an `open`, a lock's test and a `close`. An earlier fix had spared only private caches.

**Fix.** What a look has found stands for 20 ms, for refusals of the same kind.

A plain limit on time would have made a handle refuse for up to 20 ms beside a successor that already answers. But a successor closes the old region before anything else, which changes the refusal. So the look is remembered with its refusal, and that of a closed region never stands.

**Test.** `a_flood_of_refusals_seldom_looks_for_another_agent_and_still_finds_one_at_once` counts the openings of the region's file.

**Cost.** A refusal may say "the leases ran out" in place of "the agent is dead" for 20 ms longer. If somebody has deleted the region's file, its successor cannot close it, and is found up to 20 ms later. A handle whose agent has stopped, or has never started, still makes one `stat` for each refusal.

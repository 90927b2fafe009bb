# Beside a large state, a clean restart of an agent refused checks

State: mended. An SDK of 0.3 still gives up after 5 s.

**How it showed.** Checks wait 5 s for a new agent, and 300 million grants take about 10 s to load.

**Cause.** The wait was fixed, while freeing the old region and reading the checkpoint take longer the larger the state is.

**Fix.** [Their time is not counted](../restarting-an-agent.md#a-state-of-any-size).

**Test.** `a_check_waits_for_as_long_as_the_checkpoint_takes_to_read` and `the_time_to_free_a_region_is_not_counted_against_its_successor`.

**Cost.** A check can block for as long as those steps take, up to 60 s.

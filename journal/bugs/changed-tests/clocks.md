# Changed tests: paused servers

| test | change |
| --- | --- |
| every cluster test, the laboratory and `inforce up` | Their members take the clock to be steady unless `INFORCE_CLOCK` says otherwise, which is how they all behaved before. `clocks::` and `guests::` test the rest. |
| the worker's `grace::a_renewal_wakes_a_reader_that_maps_the_region_read_only` | It makes one attempt first, since a wait now belongs to a check that has begun. Its assertion is untouched. |
| the link's `a_cache_may_send_its_longest_message_but_not_in_tiny_records` | The longest request now also has the longest round. |
| the mutants `no-floor`, `state-read-before-deadline`, `cached-clock`, `forked-copy-of-a-deadline`, `a-held-cache-answers`, `a-hold-that-a-lease-overrides` and `neighbour-over-a-lease` | They make the same mistakes in the rewritten lines. |

## A model's second reading

All are as strict, and the seven mutants make their old mistakes, by reading. Most tests now run with `steady`, while users get `auto`, so on a guest only the tests of clocks cover the default.

The new mutant `pause-is-forgotten-at-once` survived, because its test put the guest's readings in the future. That test is mended, and `a_short_pause_counts_for_as_long_as_a_lease_from_before_it_may_run` holds the rule without a real clock.

# Tests that changed with the fixes to the commands, imports and exports

| test | change | verdict |
| --- | --- | --- |
| the harness's `export()`, `releases::` and `record.sh` | They ask for CSV, since the default now depends on the state. | It was needed, and is as strict. |
| `stores::a_store_is_exported_and_imported_whole_and_watched` | Blocks precede the binding, and the two marks move the line numbers. | It was needed: the old order was the bug. It is as strict. |
| `idempotency::the_command_line_retries_under_a_given_id` | It no longer expects "nothing was changed" of an id that was used before. | It was needed. It keeps the exit code and the empty export, and also checks the outcome. |

The second reader changed the following, and a third has read them. Each was needed, and is as strict. The changed line of `record.sh` was not run.

| test | change |
| --- | --- |
| `import::half_a_row_from_an_export_that_broke_off_is_never_imported` | It waits for the header without its line break, which is now held back. It asserts the same. |
| `releases::` and `record.sh` | The grants are recorded over HTTP, and compared without the prefix of a report's header. The fixture is unchanged. |
| two helpers of the conditions' tests | They unwrap the checker's new outer result. |

These changed with the tests' own mending. Somebody who wrote none of them has read each.

| test | change | verdict |
| --- | --- | --- |
| the protocol's two `thaws::` tests | They expect 3 replies instead of 2, since a thawed cache now asks every node. | It was needed, and is as strict. Each reply is still compared, and so is every answer. |
| the fuzzer's `requests_up_to_the_limits_stay_within_their_budget` | With mimalloc, a thread of its own gives freed memory back. | Its limits, seeds and workload are unchanged. It no longer counts the allocator's purges, which a node leaves to such a thread too, with the same settings. |
| the oracle | It has one more kind of step, which takes 1 in 100 from the single changes, and more statements. | No statement was removed or loosened. A seed now gives other steps. |
| the mutant `a-held-cache-answers` | The protocol's `holds::` must catch it, instead of a cluster test. | It was needed, since the mutant survived that test, which is unchanged. |

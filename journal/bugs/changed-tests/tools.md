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

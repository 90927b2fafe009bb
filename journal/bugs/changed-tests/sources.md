# Changed tests: sources

[A second reader](second-reading-of-0.4.md) has judged those of the first table.

| test | change |
| --- | --- |
| `every_endpoint_needs_a_token_and_a_right_unless_it_is_listed_here` | It lists `/v1/sources/wait`, which any administrator may call. |
| `no_route_answers_an_owner_otherwise_once_there_are_other_stores_grants_and_groups` | It lists `/v1/sources` among the routes that serve an owner. Its scene has no source. |
| The example's `test_a_transfer_moves_the_access` | It no longer says that only the row is written, and it also opens the chart. |
| The example's `test_a_live_view_does_not_follow_its_chart_to_another_ward` | It reads the view on a thread, since a transfer now waits for the view to close. The view must still close, and never show the new ward. |
| The example's tests on PostgreSQL | They follow the table with a feed, or a stand-in for one. Those on SQLite still supply the relation. |

These came later.

| test | change |
| --- | --- |
| `known_issue_a_commit_that_hides_its_table_behind_another_is_confirmed` | `a_table_that_hides_a_mapped_one_stops_the_feed` replaces it. It expected the feed to move to the new table, which it now refuses to do. The commit is still confirmed, and no longer changes what is mapped. |
| `known_issue_a_wait_succeeds_for_a_commit_that_a_failover_has_lost`, `known_issue_a_feed_answers_for_a_replaced_primary_that_still_runs` | Each now runs twice: with its server named, when it must pass, and under a new name with a bare LSN, as before. A wait that fails must be a conflict. |
| `a_dry_run_shows_each_difference_and_changes_nothing` | It first waits for the leader's stamp of the last write. On a crowded machine that entry once came during the dry run, and moved the log from 17 to 18. The assertion is the same. |

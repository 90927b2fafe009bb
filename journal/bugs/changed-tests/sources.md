# Changed tests: sources

[A second reader](second-reading-of-0.4.md) has judged these.

| test | change |
| --- | --- |
| `every_endpoint_needs_a_token_and_a_right_unless_it_is_listed_here` | It lists `/v1/sources/wait`, which any administrator may call. |
| `no_route_answers_an_owner_otherwise_once_there_are_other_stores_grants_and_groups` | It lists `/v1/sources` among the routes that serve an owner. Its scene has no source. |
| The example's `test_a_transfer_moves_the_access` | It no longer says that only the row is written, and it also opens the chart. |
| The example's `test_a_live_view_does_not_follow_its_chart_to_another_ward` | It reads the view on a thread, since a transfer now waits for the view to close. The view must still close, and never show the new ward. |
| The example's tests on PostgreSQL | They follow the table with a feed, or a stand-in for one. Those on SQLite still supply the relation. |

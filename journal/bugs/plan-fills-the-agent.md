# One plan took an agent to 1.2 GB

State: mended.

**How it showed.** Independent testing of a1a4c50e sent two small requests, and each took over 1 GB before it was refused. One had a filter of thousands of lists rendered with an expression of 30 kB. The other planned 450,000 granted charts in 32 columns.

**Cause.** Both limits were applied to the finished result. The SQL repeats a column's expression for each list, and a plan of grants copied each name for each column before it counted them.

**Fix.** Both are applied while the result grows. A plan of grants copies no id past the 100,000 that it may have. Rendering stops with an error once the text passes 16 MiB. The SDKs share that code.

**Test.** `a_plan_of_grants_copies_no_more_ids_than_it_may_have` in `crates/ledger/tests/ledger/relations/filters.rs`, and `a_long_expression_is_not_repeated_without_bound` in `crates/model/src/filter/sql.rs`.

**Cost.** An SDK no longer renders a text of over 16 MiB. The ids are parameters, and do not count.

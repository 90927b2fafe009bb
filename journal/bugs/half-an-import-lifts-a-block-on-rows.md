# Half an import lifts a block on access that comes from a link

State: open.

**How it showed.** An independent tester of the clients copied a store with `reader: author but not blocked`, whose authors are supplied by the application. The import was killed before its 60,000 blocks. The copy then allowed 60 of 60 blocked authors.

**Cause.** An export puts the blocks before the stored tuples that grant. But a store answers from its first model on, and a link grants with no stored tuple. By reading, a contextual tuple does too, and `store migrate` has the same gap.

**Fix.** None was built, for lack of time. No order of the lines helps: a block needs its model, a model is alone in its request, and a link counts even before its relation is supplied. We considered two designs:

| design | what it takes |
| --- | --- |
| A store is created closed, refuses every check, and is opened by the line after its last block. | A new change and a flag in the index. It would cover migrations too, so we prefer it. |
| The export starts with stand-in models in which every `but not` is false, and writes the real ones after the blocks. | No new format, but the stand-ins stay in the copy's history, and deny where they should refuse. |

Until then, point no application at a copy before its import has ended with 0.

**Test.** `known_issue_half_a_copy_lifts_a_block_on_access_that_comes_from_a_link` in `crates/ledger/tests/ledger/relations/filters.rs`.

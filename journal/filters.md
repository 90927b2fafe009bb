# Filters and links

**Decision.** A server plans a [filter](../docs/filters.md) from its own cache, with a check's guarantees, and the application's database applies it. One planner and one renderer in Rust serve every SDK.
A relation that lives in the application's rows is declared as supplied. Each check then brings its links, and a forgotten one is an error.

**Status: stands.**

## The problem

A check answers for one chart. An application also needs the first page of the charts that somebody may read, sorted and searched by its own columns.
Checking row after row may read the whole table for somebody who sees little. Listing every id, as OpenFGA's ListObjects does, takes a million ids for somebody who sees everything.
It also needs each chart's ward as a tuple, so that a transfer is two writes which can disagree.

## How a plan is made

The planner unfolds the relation down to the columns, with every negation at a leaf. Then it walks up from the user to fill each leaf's set. So its cost follows what the user holds, and not the size of the table.
The walk needs a group's parents and an object's children, so every region now keeps `Shares` and `Children`, which only nodes had.

| trap | what we do |
| --- | --- |
| A tombstone may block, and never grants. | Each set has sure members and possible ones. A leaf that selects takes the first, and one that excludes takes both. |
| `NOT (ward IN …)` drops a row whose ward is NULL. | Negation is only at the leaves, and `not_in` holds for NULL. |
| A chart with two teams may meet `a and b` through a different team for each. | Lists of a column with many values are not intersected. |
| A missing column would fail only for the users who reach it. | Unfolding reads no tuple, so it fails for everybody, in the developer's first test. |
| A column and a stored tuple may disagree. | The column replaces the tuples, in checks and plans alike. A relation that has tuples cannot be supplied. |
| A collation or SQLite's affinity may equate `A` with `a`, or 17 with `017`. | The SQL tests twice: once so that an index serves, and once exactly. |
| SQLite reads a misspelt `"column"` as a string. | Names are in backticks there. |
| A driver prepares a statement that it sees again, and PostgreSQL may then keep one query plan for every user. | Each rendering has its own comment. |

The adapters for SQLAlchemy and Django take each leaf's SQL from Rust, so these rules are written once. A store that supplies nothing pays for one flag in its entry.

## What we got wrong

A receipt called it `verified` when a block on a ward was lifted, because the only charts that this opened were rows that no node can see. We found that by hand, in the example.
A removal that may lift a block on rows is now `unverified`. A receipt still does not follow a grant down to rows.

## The evidence

The ledger's tests draw models and histories at random, and compare each row of each filter with a check. One run compared 16,800 rows with stored links and 6,524 with supplied ones, and found no difference.
Few of those filters had a `not_in`, so the traps also have tests by hand. The oracle judges filters after each step, and while an expiry is overdue. The conformance suite runs the SQL on SQLite and PostgreSQL.

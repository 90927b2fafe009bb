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
Few of those filters had a `not_in`, so six mutants break the rules for tombstones, rounds, many values and forgotten links. One survived, a forgotten link in a plain group, and now has a test.
The first test to catch the one for many values failed only on its counts of what it had covered. The oracle judges filters after each step, and while an expiry is overdue. The conformance suite runs the SQL on SQLite and PostgreSQL.

## How fast it is

One run of `cargo xtask lists`' script, with release builds of `68bf9924`, PostgreSQL 15 and a million charts in 1,000 wards. **Other work kept the machine at a load of 135 to 322 on 32 cores.**
A page is the first 50 charts by name, from Python, with its plan or its list. Each page cell spans the medians of three turns, and the plan's is the worst of three. Every page was right.

| who | plan in Rust, µs | page by SQL, ms | by SQLAlchemy, ms | by OpenFGA's ListObjects, ms |
| --- | --- | --- | --- | --- |
| sees none | 4.1 | 0.05 to 0.14 | 0.7 to 1.3 | 4.4 to 6.6 |
| doctor, 59 charts | 18 | 0.63 to 0.69 | 1.3 to 1.4 | 5.6 to 6.2 |
| nurse, 2 wards and 8 blocks | 7.5 | **26 to 51** | 37 to 48 | 28 to 39 |
| auditor, 25 wards | 8.6 | 1.2 to 5.2 | 2.9 to 5.1 | 304 to 363 |
| officer, all 1,000 wards | 170 | 1.8 to 2.5 | 2.3 to 4.8 | HTTP 500, whose cause we did not seek |

The targets were 50 µs for a nurse's plan, 1 ms for 1,000 wards, and 10 ms for the page of somebody who sees none, 59 or all. The medians meet them. The two plans' p99 were 81 µs and 2.7 ms.

The nurse's page is slow, and no quicker than OpenFGA's. A bare `ward = ANY(…)` on the same table took 40 ms. PostgreSQL walks the index of names and discards some 50,000 rows, where it could sort the two wards' charts.

Without the comment, pages took about as long, and the doctor's was 0.2 ms quicker. So this run shows the comment's cost, and not its use.

## Fine points of release 0.4

- **Columns** may have any name but `id`. The text of a plan's SQL may take 16 MiB.
- **Links** count in place of stored tuples even if the relation is not supplied. A bare relation, such as `ward`, belongs to the check's own object. A handle that has a link takes no other users for it, so make a new one when the row changes. A forgotten link is the error `missing_link`, unless the rest of the model settles the answer. `store unsupply` needs `--lift-lockout` if a block depends on the relation. A change that needs a link, or may lift a block on rows, is `unverified` too.
- **A renamed group, where rows can block groups.** Its own tombstone under the old name blocks whoever joins later. If a model lets no group contain a group, each such newcomer gets tombstones of her own, or is suspended if the group has over 16 old names. A store that release 0.1 bound must be [bound again](../docs/blocks.md#only-some-groups) for that.
- **SQL.** SQLite may keep a UUID as 16 bytes, or as text in either case, with or without hyphens. The first `placeholder` may be `$1` or a later number, `?` or `%s`. PostgreSQL may still scan the whole table if a filter selects far fewer rows than it expects. For `any_case`, SQL may also leave out a row that blocks a name just like the user's: one that is not ASCII, and differs only in a dot above, or in accents that hers has two to a letter. PostgreSQL overrates the cost of that test, so set `jit = off` for such queries.
- **Cerbos.** An integer whose column states no type is listed both as a string and as a number.

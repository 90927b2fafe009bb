# Other instances of wrong verdicts, lists and filters

A model that wrote none of [proved verdicts](../proved-verdicts.md), [the odd names](../odd-names.md) or [the rule of one row](../filters-one-row.md) tried to break them at `53b660e2`. It used a real node and agent, took the manual as the standard, and read the code to choose cases.

## What it found

| what went wrong | found by | state |
| --- | --- | --- |
| Under `treats but not (blocked but not exempt)`, an exemption lifted a block and was `verified`. So was a `join` to an exempt group, with or without `read`. With the inner difference named, all were `unverified`. | random models | mended |
| Binding a store brought in a membership that lifted a block, and was `verified`. | reading, then random models | mended |
| A grant or a tuple whose expiry had passed was `verified` under a renamed user's old name, though it acts as a removal. | a written case | mended |
| 15 queries listed or counted wrong rows with no error, [as they did in release 0.3](../bugs/filter_tests_another_row.md). | written queries | 12 are refused now |

By reading, the oracle missed the first two because it seeks a lifted block only among named relations, and takes every binding for a gift of access.

## Random models

Each model had groups, teams, wards and charts, with random unions, intersections and differences over usersets, links and wildcards. Up to 14 requests followed: tuples with and without expiries, memberships, a binding, new models and offboardings. In 4 of 10, one user was a provider's, under three spellings.

After each request the agent answered every check. A `verified` was wrong if a removal let anybody in, if its user kept what the tuple gave, or if an addition or a later expiry let somebody past a block.
To tell a lifted block from a new way in, a small evaluator read the old state outside every `but not`, and the new state inside. That rule needs no names, and it found what the written cases had not.

| run | models | wrong verdicts |
| --- | --- | --- |
| before the fixes | 856 | 1 binding, 1 exemption |
| the same, at the cluster's version 12 | 708 | 3 exemptions |
| denser, and with no difference inside a subtraction | 1,469 | 13 bindings |
| after the fixes, from the same seeds | 1,262 | none |

The evaluator ignores tombstones and spellings. So after an offboarding only removals were judged, and with a provider's user no expiry was.

## What held

- **Lists.** In the first three runs, about 24,000 calls each of ListObjects and ListUsers agreed with the checks, as did `permissions` and `holders` after each model.
- **Grants.** 139 histories had roles, parents, nested groups, suspensions, guests, spaces, slashes and capitals. No verified removal let anybody in, and no verified revocation or lock-out left its subject in. 2,085 of AuthZEN's searches and 1,390 lists, read in small pages, agreed with the checks.
- **Written cases.** These were not `verified` where somebody stayed or got in: old names of users and groups in each kind of removal and block, conditions and a model that changes one, orphans that a model admits again, tombstones, bans through supplied links, and a lifted block in a staged request of 6,001 changes and in its retry.
- **Everyday work.** Temporary grants and memberships, blocks and their repeats, transfers, offboardings, and grants and joins without `read` were `verified`.

## What stays as it is

These are `verified`, although somebody is not kept out:

- A `join` to a suspended group under a misspelt name. The manual counts no such `join` among the lock-outs.
- A block on `ward:1#banned`, where a ban has an expiry, and a model that first subtracts a tuple with an expiry. When it ends, the person gets back only what she had.

These are `unverified`, although nobody gets in:

- A link with an expiry to a ward that bans nobody yet.
- A grant whose expiry has passed, to a group that has members and holds nothing. A `revoke` of the same is `verified`.

## Filters

113 forms of query ran on SQLite, with SQLAlchemy 2.1.11 and Django 5.2.20. A stand-in rendered each list's SQL, so this tried the adapters, and neither the native library nor PostgreSQL.
After the fixes 80 are exact, 30 are errors, and 3 still list wrong rows:

- a `many` column's `select` whose own two tables are not joined;
- in Django, a `many` column tied to `OuterRef("parent__pk")` in place of the row;
- `with_loader_criteria` over a self-join with an explicit `ON`, where SQLAlchemy leaves the alias unfiltered whatever the condition is.

In Django, `aggregate(Count(…, filter=…))` over a sliced, distinct or annotated queryset gets the database's error, as in release 0.3.

## Second reading of the changed tests

This covers the oracle and the fuzzer, of [the tests that changed](../bugs/changed-tests/proofs.md). It is by reading alone.

| statement | as strict as before? |
| --- | --- |
| `gained_unasked`, `sessions` | Stricter. They lose three excuses, and gain other spellings. |
| `may_pin_access`, `cannot_be_checked` | Stricter. |
| `shortens_block`, now `gained_by_lapse` | Not in one corner. It no longer demands an alarm for a shortened block that keeps nobody out today, although the manual promises one. It newly demands one for every expiry that would let somebody in. |
| `has_cause` | Looser, against false alarms only. The new rule needs some of that. But `may_lift` takes any expiry of a denying tuple in the store, and any model that subtracts twice, wherever these lie. |
| `may_name_nobody` | Looser as far as the new rule on unused objects needs, and a new demand holds the other direction. |
| `excluded_in_any_case` | As strict. It is still an equality, and the old one stated the bug. |
| the fuzzer's timing of receipts | Stricter: one timing in place of the best of five, against the same budget. |

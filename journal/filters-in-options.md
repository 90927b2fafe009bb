# A filter in SQLAlchemy's options

## The problem

`with_loader_criteria` is how an application filters all its queries at once. SQLAlchemy applies it where it sees fit, and says nothing where it does not. Release 0.4 twice patched the cases that were known, by asking about the option: is it registered, and would `include_aliases` change anything? An independent tester then found ten more statements that reached every row, and a lambda that gave everybody the first user's list.

## The options

| option | verdict |
| --- | --- |
| Refuse every filter in an option. | The simplest, and safe. But it ends the one way to filter a whole application, which works for nearly all statements. |
| Add the missing conditions ourselves. | We would have to rewrite joins and upserts of two versions of SQLAlchemy, and a slip would again be silent. |
| Read the SQL's text. | It needs a parser for each dialect. |
| **Read the compiler's levels.** | Chosen. It does not depend on why SQLAlchemy left a condition out. |

A statement with a filter among its options, at any depth, is compiled once more. Each `select` or write in it has its FROMs, its WHERE and its joins. Every FROM that is the table needs a filter on that very alias, in the WHERE or in an ON that drops its rows. The left side of an outer join and both sides of a full one get nothing from their ON.

Three kinds of use are passed over: a filter's own subqueries, the copy of the parents in SQLAlchemy's load of a relationship, and the refresh of an object that is loaded already.

**Whose filter it is** cannot be settled while compiling, since other users run the same compiled statement. So each filter carries its plan's question as a parameter that is never sent. If an alias has a filter of its own in place of the criteria's, the two questions are compared at each execution. We first meant to compare the lists of ids, but a grant between the two plans would then have failed a sound query.

Two things never reach a compiler. `Query.update` and `Query.delete` drop their options, so those two methods are wrapped. A loader's `and_` is acted on later or never, so only the loaders that are known to heed it may have a filter.

A subclass's own table counts too, unless it is joined by its key to its base's. A filter outside a subquery counts if no row of that subquery depends on another. An independent tester found [the first](bugs/loader_criteria_spare_a_subclass.md) and [the second](bugs/loader_criteria_refuse_sound_queries.md) missing.

## Later loads

A check of statements sees nothing of a load that has lost its option. That happens to a loader's `and_` [after a commit](bugs/commit_drops_a_loaders_filter.md), and to [criteria that do not propagate](bugs/loader_criteria_spare_a_secondary.md).

| option | verdict |
| --- | --- |
| Refuse every filter in an `and_`, and all criteria that do not propagate. | It ends queries that were exact in 0.4. |
| Find the `and_` again among the object's options. | An object that was in the session before has other options, and one that two paths reach has only one path. |
| **Leave the filter with each object that the loader fills.** | Chosen for `and_`. |
| Make all criteria propagate. | An application turns that off so that an old plan does not narrow a new one. |
| **Propagate a demand, which adds no condition.** | Chosen for criteria. |

We first wrapped only the lazy loader's method, and `lazyload` still leaked. A mapper binds that method when it is first used, which is usually before the first filter imports our code. So those are bound again.

One case stays open. An object that was loaded before keeps its first options. If a later statement filters the second step of a path from it, and a commit drops the objects between, those are loaded again with no filter.

## Lambdas

Looking up the stack for one of SQLAlchemy's lambdas catches a filter that is made inside one. It misses a filter that the lambda fetches from a context variable, so what the lambda returns is searched too. A filter there must be one that SQLAlchemy found in the closure, whose values it replaces. Both checks stay, because the first filter of a process is made before anything of ours is wrapped.

A lambda whose first call returns no filter at all, as for an administrator, is kept for everybody too. Nothing of ours runs then.

## What went wrong on the way

- SQLAlchemy calls a new lambda once just to study it. Our hook took that for the real call, and recursed for ever.
- `subqueryload` embeds the query that loaded the parents, and the first version refused that.
- One old test failed only after another had run. That was [a further bug](bugs/reused_filter_tests_another_alias.md).

## What it costs

One more compilation for each cached statement that has such an option. Some statements that were exact are now refused, since the proof is too simple for them. One is raw SQL that uses the table's name for something else, as in `ORDER BY charts`.
SQLAlchemy 2.0 leaves criteria out of more statements than 2.1, such as `any`, and so more are refused there.

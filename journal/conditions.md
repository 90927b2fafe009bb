# Conditions: CEL in the worker

**Decision.** Workers evaluate conditions (CEL expressions) themselves, within a budget that counts work and not time. Only the part of CEL that a
test compares with OpenFGA is admitted, and whatever is in doubt is an error: see [Failing closed](#failing-closed).

**Status: stands.**

**The problem.** 167 of the 363 assertions in OpenFGA's sample stores need a condition †. An expression and its context come from outside, and run inside an
application's own threads. Neither may crash or stall one, and a worker that uses none must pay nothing. Figures marked † come from [the design study](design-study.md#relations).

## Where a tuple's context lives

| option | verdict |
| --- | --- |
| A third set of conditional tuples, as the study proposed; or a label for each condition | Not built. A tuple could then be in several places, so deletion, `strict`, expiry, mirrors, `revoke_all`, renames and lists would each need a second case. |
| **The same edge as any tuple, and a record apart that is named by its 3 ids** | Chosen. One function derives those records from a batch's last steps, so whatever removes a tuple removes its context. |

The price is a name for each conditional tuple, and one more lookup for each tuple that a check finds. A flag in the store's entry, which every check reads anyway,
spares that lookup where no model has admitted a condition. Texts are cut into names of 1,024 bytes, so deltas, snapshots and backups carry them unchanged, and equal contexts are stored once.

Contextual tuples are a `Source` laid over the index, so the evaluator has no case for them.

## Which library

| option | verdict |
| --- | --- |
| `cel-core` alone | It checks types, and is 4 times as fast †. But by its source, `has()` of an error is false, `[1][-1]` is 1, and a long duration overflows. Each could turn an error into an allow. |
| `cel` alone | It checks no types, so a misspelled parameter would fail at a bedside and not at the write. |
| **`cel` evaluates, and `cel-core` checks types before the log** | Chosen. In the log, a node only converts a context's values. It runs no CEL there. |

`cel`'s hand-written parser has a limit on depth. It is undocumented, so the version is pinned. `matches` uses `regex-lite`, whose work is bounded by states times bytes.

## The budget

The library counts only iterations, and 14 uses of `.map(a, a + a + a + a)` make 268 million copies of a string. A deadline would give different answers on different servers.
So the syntax tree is rewritten to pay for the size of each variable that it reads and each sum that it builds, and a loop pays for its body in advance.
The costliest of 13 hostile expressions spent a check's budget in 9.3 ms of CPU. A call can spend 5 such budgets.

## Failing closed

**The problem.** [The review of a6aca4c](review-of-a6aca4c.md) found six ways in which a condition gave access that nobody meant, or failed every check. `duration('6months')` was 6 minutes, `timestamp()` kept its offset,
a pattern that RE2 takes failed at each check, and a pattern of 8 KB cost 150 ms and 250 MB. A renamed parameter let the caller choose its value, and an ignored duplicate removed a condition.
The first four had one cause: we exposed all of two libraries, and had never compared them with cel-go and RE2.

| option | verdict |
| --- | --- |
| Mend those four | Not enough. The comparison below then found 6 more kinds of difference. |
| Our own evaluator | Not built. On the operators, the library agreed in every case but one, the range of a duration. |
| **Allow-lists of functions and of pattern syntax, constants tried at the write, and a differential test** | Chosen. |

The test gives 20,000 random expressions, each with 8 contexts, to us and to OpenFGA 1.23's own code. If we answer, it must give the same answer. A wrong `false` counts too, since it would lift a block.
These are the differences that it found after the first four were mended, and what was done:

| difference | now |
| --- | --- |
| Sums and differences of durations overflow at 292 years in Go | an error |
| Go multiplies a duration's fraction as a double | we round as it does |
| The databases of time zones disagree on early years | an error outside 1970 to 2099. The upper end is a precaution |
| In OpenFGA, `{'a': dyn(address)} == {'a': 1}` is true | an address may not be mixed with `any` |
| `regex-lite` folds only one case of a range such as `(?i)[--k]` | we fold, and it never sees `(?i)` |
| Our checker admits what cel-go's refuses: `1 == 1.0`, a macro over an `any` or over `[]`, `!!any`, `x[dyn(null)]` | refused |

After that, 8 seeds (1,280,000 evaluations) showed no difference. The grammar leans on the edges, so we refuse or fail on more than a quarter of what OpenFGA answers there. OpenFGA's suites pass as before: 4,589 pass and 9 fail.

A pattern is translated, and the translation has no capture groups, which the engine paid for once for each state. The review's pattern is now an error in 5 ms, and takes the agent from 23 to 24 MB in a debug build.

**A model that changes under its tuples.** Refusing a model that renames a parameter needs a scan of all the tuples' contexts inside the log, or else forbids renaming even what only callers send.
It would not cover a check that is pinned to an older model either. So the check fails when it meets such a tuple. A tuple whose condition is no longer admitted counts as undecided, like a tombstone. OpenFGA ignores both kinds, which lifts a block.

**Rewriting.** Forbidding every change of a condition needs no new field, but makes the common edit of a context a deletion and a write. So `old_condition` has three values.
An ignored duplicate that differs is refused and not skipped, since skipping would leave a block expiring that its writer thinks permanent.

**Panics.** A node's and an agent's panic hook aborted before anything could be caught, so the guard around a condition protected only workers. The hook now asks whether the panic is contained.
A test counts contained panics over 10,000 random expressions, and has found none.

## What it costs

200,000 direct tuples among 20,000 names, and 100,000 checks with every answer verified, through `Pin::relates` in a release build. The ranges span 5 runs on a machine with a load of 35 to 50 on 32 cores,
so the p99s are mostly noise. The driver is not in this repository.

| the tuple | p50, µs | p99, µs | allocations | bytes of region | 10,000 writes, ms |
| --- | --- | --- | --- | --- | --- |
| in a store without conditions | 0.7–1.2 | 1.3–1.9 | 0 | 8 | 19–24 |
| has none, in a store with some | 0.8–1.3 | 1.7–2.2 | 0 | 8 | 18–25 |
| `ip.in_cidr(net)`, with one context for all | 3.2–4.8 | 4.1–42 | 28 | 108 | 43–65 |
| `now < start + length`, with a context each | 4.3–5.8 | 7.4–24 | 42 | 217 | 65–85 |
| `mail.matches(…)`, with no context | 5.8–9.1 | 8.3–19 | 70 | 108 | 29–54 |
| has none, and the check has a contextual tuple | 2.1–3.1 | 2.9–4.8 | 12 | | |

These figures were taken before patterns were translated. So a condition suits thousands or millions of tuples, but on all 60 million it would take 6 to 13 GB. A thread's first condition takes up to 0.54 ms. A pattern is compiled at each use.
A `revoke_all` of 5,000 tuples with 32 KB of context each held the log for 94 to 140 ms. The feature takes a stripped program that makes one check from 0.66 MB to 3.9 MB.

## How we know

150 random histories, with conditions that change between models and with contextual tuples, ask 115,200 questions. A naive evaluator agrees with all, of which 5,348 are allows and 4,630 errors.
It also demands that no denial hides an error which could have gone either way. 3 mutants show that the tests notice.

**Wrong guesses.** A depth of 32 looked safe on any stack, but took over 256 KiB; a thread with less now borrows a stack. Parsing with the first library looked like enough of a guard for the second,
whose own macro `optMap` doubles a tree at each use: one test ran for 11 minutes before it was stopped. A limit on a request's bytes of context looked like a limit on its time, until the fuzzer sent a million one-digit values.

## Fine points of release 0.4

- **What a model may not use.** A model gets a 400 if it uses bytes, messages, optional values, computed keys in a map literal, `int` of a duration, or OpenFGA's `$expression`. So does one with a constant that fails, such as `duration('6months')`. If a macro goes through something that could be a scalar, wrap that in `dyn`.
- **Regular expressions.** `matches` takes [RE2's syntax](https://github.com/google/re2/wiki/Syntax), with up to 1,000 repeats, and the flags `i`, `m` and `s` one at a time. It does not take `\x41`, `\Q…\E`, `\pL`, `[[:alpha:]]`, named groups, repeated anchors, an unescaped literal `{`, or `(?i)` beyond ASCII.
- **Relevance.** A condition matters only if its tuple leads to the user who is being checked.
- **Sizes.** With `inforce check --stdin`, the whole line must fit in a context's 32 KiB. A request's contexts may take 4 MiB, counting about 100 bytes more for each condition and 32 for each value.
- **Testing.** `cargo xtask test openfga` compares our results with OpenFGA's on 20,000 random expressions.

# True verdicts

**Decision.** A request is `verified` if its removals hit what they name and leave no access, and only a change that says so lets anybody in. The safeguard `lifts_lockout` is on by default.

**Status: stands.** It extends [verdicts](verdicts.md) and [safeguards](safeguards.md).

## The problem

Scripts on real nodes got `verified` for a `leave` that ended a suspension, a `revoke_all` of a misspelt name or of an object, a `revoke` without `--store`, and a model that dropped a `but not`.
Leaving a ward of 300 charts was `unverified`, and was said to have lifted a block. The oracle had missed all of them, since it asked only that a receipt not be silent.

## Options

| question | option | outcome |
| --- | --- | --- |
| How is a safeguard turned off? | `"refuse": []` | The Python and Java SDKs of 0.1 send that by default, so they would stay unsafe. |
| | **A new field, `waive`** | Chosen. The node lists the safeguards in the entry, so no rule of the log changes. |
| What if somebody got in? | A fourth verdict | Every client would have to learn it. |
| | **`unverified`, and a finding** | Chosen. Deleting a mere block stays `verified`, as `resume` is. |
| Has a removal that removed nothing missed? | Always, or whenever a name is unknown | A name ends with its last fact, so most repeats would raise an alarm. We use this only for `revoke_all`. |
| | **If a like fact stands between the same names** | Chosen. It also says what was meant. A name that is far off is not noticed. |
| Does a model lift a block? | Check the blocked people under both models | No index lists tuples by kind, so that reads the whole state. |
| | **Compare the rules, given the kinds of tuple in use** | Chosen. It may warn although nobody gets in today, or of a rewrite that it cannot follow. |
| How is a large ward checked? | Only a larger budget | A check takes about 160 reads and 5 µs, so 100,000 charts would take over 0.5 s. |
| | **Search from what the user keeps** | Chosen. The budget grew too, since a ban has to be checked on every chart. |

## What it costs

These are receipts alone, in release builds that ran alternately 5 times on a loaded machine, before the last two fixes below.

| request | before, ms | after, ms |
| --- | --- | --- |
| leaving a ward of 300 charts | 1.7 to 2.5 | 0.03 to 0.04 |
| 20,000 grants | 12.3 to 14.5 | 13.7 to 15.3 |
| 20,000 revocations | 27 to 39 | 30 to 33 |
| 20,000 `leave`s | 24 to 27 | 34 to 57 |

The last row pays for running the safeguard's search again. We did not measure what the safeguard itself now adds to the log.

## Wrong guesses

The oracle now demands that each harm spoils the verdict, and that each spoilt verdict has a true cause. It found three faults:

- We searched from what a userset keeps, although a block is lifted for its members. A team that left a widely used, blocked group was `verified`. Small worlds met that search only when we forced it, so it now starts after 2 tuples, and not 16.
- A member whose name no tuple can spell left a block or a link unchecked.
- A name counted as a renamed user's although its other spelling held a tombstone.

## What is missed

- A role that loses an action, and a revoked ward of over about 5,000 charts whose subject keeps other grants, are still unchecked.
- A permission that the model only ever subtracts looks like a mere block, so deleting it is `verified` although `now_allowed` reports it.
- The safeguard refuses an unbinding if the model lets groups be blocked, even when none is.
- OpenFGA's API has no field for a verdict.

# True verdicts

**Decision.** A request is `verified` if its removals hit what they name and leave no access, and only a change that says so lets anybody in. The safeguard `lifts_lockout` is on by default.

**Status: partly replaced.** It extends [verdicts](verdicts.md) and [safeguards](safeguards.md). [Proved verdicts](proved-verdicts.md) replaced the search for who got in, and the guesses at typos.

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
- The safeguard refuses an unbinding if the model lets groups be blocked, even when none is.
- OpenFGA's API has no field for a verdict.

## The searches in full, as built

### Access that remains

| change | it is in `still_allowed` if |
| --- | --- |
| `revoke` | The subject may still do that action, or one of that role's, on the resource or on one under it. Or a store allows that check, in which case the finding has its `store`. |
| `leave`, `revoke_all` | The subject can still use a grant that it had by way of what was removed, or `user:*` still gives an offboarded person something. |
| `unset_parent` | A grant reached the resource through that parent, and its holder can still use it there. |

### Tuples

A deleted tuple or a new block is judged by every relation of the newest model that reads it, and is followed through usersets and links to other objects.
So when Ana leaves a team, the receipt finds any of its patients' charts that she can still read, however many there are. It does so even if there was no such tuple to delete.

A block on a userset is judged for each member. A deleted link is judged for each person whom it reached, unless a link that the same request writes in its place reaches them too.

### Changes that miss

Repeating a removal is no mistake, and is `verified`. These are `unverified`:

| change | example | field |
| --- | --- | --- |
| a `suspend` that locks no person out, or a `revoke_all` of a name that held nothing and is no SCIM user or administrator | a misspelt name, an object, or a second `revoke_all` of a name that has thus ceased to exist | `reached_nobody` |
| a removal from a name that holds only a deactivation | a renamed user's old name | `reached_nobody` |
| a removal that removed nothing, while another kind of fact joins its two names | `leave` for a tuple, the wrong store, or swapped names | `missed` |
| a removal that removed nothing, while a fact stands that is spelt nearly alike | `revoke patt read chart`, when `pat` may read it | `missed` |
| a `suspend`, a `revoke_all` or a block that spares the same person or group in another case, who holds something and is not locked out | `suspend eve`, when `Eve` has a grant | `missed` |
| a removal or a block that names a stranger, and would take something from a name that is spelt nearly alike | `revoke anna read chart`, when `ana` may read it through a group | `missed` |
| a plain `grant` that spells a store's block | a forgotten `--store`. Any other tuple is listed too, but is `verified`. | `missed` |

"Nearly" means another case, accents that are composed differently, spaces at the ends, a type left off (`nurses` for `group/nurses`), a domain left off or added, or one character added, dropped, changed or swapped. Another digit or initial does not count.
So a typo goes unnoticed if it is in a digit, or spells another name that is in use: nothing tells that from a repeat. The commands then warn that the removal `removed nothing`.

An unknown name is compared with up to 2,048 neighbours of the other name, and a request compares 25,000 in all. For a request's first 64 blocks and removals that removed nothing, each slip in an id of up to 32 characters is also looked up among all names.
In a request of over 1,024 changes, a name in use is compared only with its lower case, and a lock-out with nothing. A block in `meant` has no expiry or condition.

### What is unchecked

A change is unchecked until a search has examined all its consequences.

| change | why it stays unchecked |
| --- | --- |
| a `define_role` that drops an action | The receipt does not look for a role's holders. |
| a `suspend` that reaches a team whose members are given by tuples | A suspension does not follow tuples. |
| a `leave` or an `unset_parent` that still holds under the other spelling of a name | `leave user:ana group:nurses` does not take `ana` out of `group/nurses`. |
| a `suspend` of `group/nurses`, if `group:nurses` has members and is not locked out | Only the typed name covers both spellings. |
| a block or a deleted tuple, while its store is copying the directory's groups | The groups still lack members. |
| a new model for a store that has tuples, or `bind_groups` | No search could list the checks that it changes. That alone does not spoil the verdict. |
| a tuple whose checks meet a condition, or have no answer | A receipt has no context. |
| a block or a link that reaches `user:*` | The receipt cannot list those people. |
| a tuple whose user keeps a relation that the model only ever subtracts | That relation may be just a block, or also a permission. |
| a tuple that only an older model admits | The receipt uses the newest. |

### Bounds

A change is also unchecked if its search passes a budget. An edge is one grant, membership, action of a role or parent link.

| search | budget |
| --- | --- |
| for other ways to the same access, for misses, and for whether a revocation names a role or a parent | 200,000 edges each, plus 64 for each change |
| for what remains after `leave`, `revoke_all` and `unset_parent` | 200,000 edges in all |
| for what remains of a revoked role, or under a revoked parent | 50,000 edges, plus 32 for each such revocation: a ward of about 5,000 charts |
| to count the people whom suspensions reach | 200,000 edges, plus 8 for each change: about 100,000 people |
| for the effects of deleted tuples and new blocks, and for revocations in stores | 2,000,000 reads each: about 12,000 checks that meet a `but not` |
| for those of other tuples, or of over 10,000 deletions and blocks | 50,000 reads |
| to list what `revoke_all` takes | 250,000 memberships and tuples, plus 16 for each change. Beyond that, every change is unchecked and counts as `changed`. |

A search may also look at 16 remembered edges for each edge of its budget. It spells out 256 KiB of paths, or about 1,000 findings, and further ones have only their index.

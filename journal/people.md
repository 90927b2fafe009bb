# One person, several spellings

**Decision.** The index has a record for each name that a provider has had as a user, which lists the subjects that fold to it. Whatever denies one of those denies all, and whatever grants goes by its own bytes.

**Status: stands.** It replaces the choice under "Case" in [scim-removals.md](scim-removals.md#case), which repeated a deactivation for each known spelling and did nothing for suspensions, blocks or spellings that no fact mentions.

## Options

Only the chosen one was built.

| option | verdict |
| --- | --- |
| Repeat each suspension and block for every spelling | It cannot reach a spelling that no fact mentions, and each lifting would have to find its copies. |
| Have a check try the folded name too | It misses a block on `Ana` when `ana` is checked, and merges names that no provider manages, such as ids in base 64. |
| Hash the table of names by the folded name | It needs no new edges, but anybody who may write a tuple could fill one bucket with the spellings of one name. |
| Make each user a member of a reserved group | Every list, export and receipt would show it. |
| **A record for each person, derived from the names** | Chosen. Snapshots, deltas, scoped copies and holds carry it as they carry any edge. |

## How it works

- The ledger amends the records whenever a subject gets or loses its name. No request spells them, and the audit trail has only the effect `person`, when one is made. Each has the position at which it was made, since a question about an earlier time must go by bytes.
- A question about a person's past reads every later record, because the trail's filters find only exact names. The first plan left the trail alone, and the oracle showed it allowing what had been denied.
- A subject leads to its record only if the person has a second spelling. A name that the state lacks is folded and looked up, but only in a store, since it can have no grant.
- A lock-out is sought above each spelling. Another spelling's tuple that can deny counts as undecided, which is what a tombstone counts as, so no rule of the evaluator is new.
- Entries before the third edition make no person, and so replay as they did. The sweep then goes through the users and the deactivated names, 2,000 in an entry. Until it has come to a name, that name is treated as 0.2 treated it.

## What stayed, and why

A deactivation is still repeated for the known spellings. Old entries need that code, and the audit trail and the 409 for a new spelling go by those facts.

That had a consequence which the first plan missed. `leave Ana scim/deactivated` would have left her locked out by the deactivation of `ana`, so it now ends both.
For the same reason the sweep passes over an active user who has a deactivated spelling, as after a change of case in 0.1: making her a person would lock her out, and lifting the deactivation would give access.

A person is never forgotten, since a deleted user's deactivation and blocks stay with the name.

## Fine points of release 0.4

- **A denial reaches every spelling** in checks, plans, lists and holds, whether a fact mentions it or not. The provider's groups have only the provider's spelling. A grant or a membership for a new spelling of a deactivated name is a 409. A tuple is taken, and lets nobody in while the name is deactivated.
- **Exceptions.** A name is still compared byte for byte if a provider is appointed under another spelling of it. So is one that release 0.1 let two users or a group share, and an active user's who had a deactivated spelling at the upgrade, until the provider next deactivates her.
- **The audit trail.** In volumes that release 0.2 or 0.1 sealed, a search for a provider's user covers the lower case, and each case that a fact mentions now.

# Wide checks

**Decision.** A check skips the usersets and links that the user's own tuples rule out, and each one that it does follow pays for its own work. The limit of 1,024 visits is gone.

**Status: stands.**

## The problem

A notice that was shared with 400 teams, each `member: staff or locum`, was `too_complex` for a stranger and for its later teams' members. So was a right that a post in each of 5,000 tenants held.
The limit was the size of a sorted array on the stack, and only plain groups were searched from the user.

## Options

| option | outcome |
| --- | --- |
| Enlarge the array | Inserting is quadratic, and a check has to fit a stack of 128 KiB. Not built. |
| Mirror every userset at its user, and search upwards | It would make the tenants' case quick too. But every server would hold each userset twice, existing stores would need a copy, and a team that reads a million documents is as wide from below. Not built. |
| One larger budget | A model with 6,000 steps in a relation would cost 20 times as much as before. Not built. |
| **A sieve, a hash table after 256 visits, and 32 steps for each tuple followed** | Chosen. No format changes. A check ends at 1,000,000 steps. |

A sieve applies if a relation can hold only where a tuple names the user. It is first looked for after 16 tuples, so small checks and their explanations are as before.

## What it costs

Release builds ran alternately, 5 times each, with a reader in the same process and about 105,000 tuples. Each run's figure is the best of 15 passes. The machine was heavily loaded, hence the ranges.

| check | before, µs | after, µs |
| --- | --- | --- |
| a direct tuple | 0.63 to 1.03 | 0.64 to 0.93 |
| through a link and a group, under a `but not` | 1.38 to 2.55 | 1.40 to 1.63 |
| the same, denied | 1.37 to 1.57 | 1.34 to 1.54 |
| 50 teams of staff and locums | 18.4 to 19.0 | 5.5 to 6.1 |
| 5,000 such teams | 48 of 50 failed | 6.9 to 9.4 |
| 50 posts, each held by a team | 11.7 to 12.5 | 11.2 to 17.6 |
| 5,000 such posts | 44 of 50 failed | 1,240 to 1,410 |

The first version made the second row about 3% slower, and 50 posts 10%. We then moved the new branches out of line and made a visit's key one word, and did not measure those apart.

## Replay

Breaking the glass runs a check inside the log. An entry of release 0.1 that was refused as too wide would now apply, so such entries keep the old limits and get no sieve.

## What is missed

Without a sieve, a check is linear in its usersets. Listing all users of the 5,000 posts makes 5,000 such checks, and passes a list's limit of 3 s.

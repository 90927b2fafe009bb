# Safeguards

**Decision.** A request can name *safeguards*: mistakes for which it wants to be refused, such as suspending a name that nobody has, or lifting a
lock-out. They are judged at the request's own position.

**Status: stands.** `revoke_all` [now keeps a lock-out by itself](oracle.md#an-offboarding-ends-no-lock-out), and needs no safeguard for that.

**The problem.** Two ordinary mistakes let a locked-out person in, and both were answered "in force". Each was
reproduced on a running cluster. `suspend nortwind` suspended a name that nobody had. `revoke-all days` took a team out of
its suspended firm, and so gave the team's members their own grants back.

## What to do about a lift

| option | why not, or why |
| --- | --- |
| `revoke_all` spares memberships of suspended groups | It misses `leave`. `revoke_all` would also no longer mean all, and the membership would give access again on `resume`. |
| Suspend the leaver in their own name, as SCIM does | Right for a provider, which cannot be asked. An administrator would get a suspension that they never made, and that outlasts the firm's. |
| The client asks first, and then writes | Another write can come in between. |
| **Refuse at the request's own position, unless it is meant** | Chosen. The request names what it wants refused, so a program's offboarding is never rejected for one stale name. |

That still holds for `leave`. **`revoke_all` has since taken the second option**, because a program that does not ask for the safeguard could give access by
removing somebody. [The oracle's page](oracle.md#an-offboarding-ends-no-lock-out) has the reasons.

## Judging a request

Comparing everybody before and after costs as much as the firm is large. But if somebody is freed, so is the first subject on
their way to the suspension who lost a membership. So only the subjects of `leave` and `revoke_all` are judged. One walk up from
all of them visits each group once, and the suspensions that it meets are then passed down, once for the memberships before
and once for those after. A test compares the verdict with what 4,000 random requests really do.

Measured on 250,000 `leave`s by people in 3 groups each, all locked out, in a debug build on an overloaded machine:

| | time |
| --- | --- |
| two walks, keyed by id or name (the first version, 1 run) | 980 ms |
| one walk, keyed by id (3 runs) | 327 to 343 ms |
| applying the same request (1 run) | 199 ms |

A request with no `leave` or `revoke_all` walks nothing. The walk has a bound, and a request past it is refused, since
"cannot tell" must not read as "safe". Without the safeguard the same request applies.

`Ledger::objection` only reads. A refusal is then remembered under the request's id, like a failed precondition: otherwise a
delayed first attempt could apply after its retry was told that nothing had changed.

## Users and groups

A group is any subject with members, so a SCIM user called `nurses` was that group: logging in gave its grants, and deactivating
locked out its members. A deactivation cannot be refused, so the collision is refused when it would arise, from either side.
That left 3 holes: a group that is empty for now, any name under `group/`, and a deleted user's name, whose deactivation locked out
whoever joined it later. Nodes now remember each name that an administrator has given a member, and the [rules](../docs/scim.md#whose-name-it-is) use that.

What remains is a name that has held grants and never a member. The state of such a group and of a person are the same.

| option for a user who claims such a name | verdict |
| --- | --- |
| Refuse, unless it is handed over | It fails open. A new hire who was granted access before the provider's next sync is never linked, so their deactivation never comes. And creating a user as inactive *is* a deactivation. |
| Refuse only renames onto it | The same: the application checks the new name, while a later deactivation reaches the old one. |
| Adopt, but move nothing on a later rename | Every imported person would lose their access on marrying. |
| **Adopt** | Chosen. The provider gains no more than from any person whom it may rename, and locks out no member, since there is none and can be none. |

Refusing a *group* fails closed: its members lack access until somebody hands the name over. So that is the default.

## Fine points of release 0.4

- **An offboarding looks for locked-out groups.** To find them, a request reads up to 500,000 indirect memberships, plus 6 for each change. It suspends any subject whose groups it could not follow.
- **`lifts_lockout`** also refuses `resume scim/deactivated`. Split a request that is too large to judge, which means over 100,000 groups, or 500,000 memberships plus 6 for each change.

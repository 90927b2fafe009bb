# A request whose plans are all spoilt becomes one entry

**Decision.** A large request gets 10 plans. If none commits, the leader logs it as one entry without fuel. Holding other writes back only makes that rarer, so it has a time limit of its own.

**Status: stands.** It is [rule G7](../docs/rules-writes.md#a-staged-request). It replaces the claim of [the first rules](staging-rules.md) that G6 bounds the work.

## The problem

[A stream of removals starved an offboarding](bugs/removals_starve_an_offboarding.md). The model of the rules had 2 facts and no time, so "each fact can be removed only once" looked like a small bound. A real plan reads millions.

Some of those conflicts are real. If a team is suspended during the offboarding of its members, they must come out suspended themselves. No finer read set makes that go away.

## The options

| option | verdict |
| --- | --- |
| Refuse after so many plans | The offboarding is the request that must not fail. |
| Hold removals back too, for one plan | Not built. A lock-out would wait for a plan and 3 rounds of the log. With a time limit on that, a slow plan still starves. |
| Plan again only the changes that were touched | Not built. A touch between the last look and the commit still spoils it, so under a steady stream the commit itself must plan the rest. That needs each read and each step traced to its changes, and a team's suspension touches any number. Limits, scopes and safeguards also judge a request as a whole. |
| Have the commit plan for itself on every node, and write only what differs | Designed, and dropped. It would spare the caches a large delta. But an entry writes the index once, and new names need a write before the edges that use them. The log would wait as long. |
| **Log it as one entry** | Chosen. Nothing can spoil it, it needs no new format, and it is the code that every plan is tested against. |

The first rules had rejected one entry, since it brings back the wait that staging is for. It does, but only for a request that would otherwise not apply at all, and only once.

## Keeping it rare

With that rule alone, the suspensions and deactivations of the very people who are being offboarded led to one entry every time. On 4 overloaded cores, in the tests' build, 20,000 people then took 3.8 to 4.0 s, and a lock-out waited up to 1.1 s.
For 250,000 people those were 48 s and 3.9 s, against 18 s and 0.7 s beside unrelated lock-outs. Each is one run. So the plan of a `revoke_all` now notes less:

- It passes over a deactivation, so only other new memberships count.
- It does not depend on its subject's being unsuspended, unless it was to suspend them.
- Where it keeps somebody locked out, it relies on the one membership that led there, and not on all of them.

What is left are real conflicts, and some false ones: new spellings of the same names, a second way into a scope, and the removal of people whom the plan was to suspend anyway.

The number of plans is 10 because `verify --large` had spoilt 3 or 4 in [an earlier trace](guards.md#who-waits-for-a-spoilt-plan), and a request that brings names spends up to 2 on those.

## How long a write is held back

The leader remembers when it first turned each write away, by a hash of its command. A limit for each job would not do, since a sender can start one job after another.

# Walks with no bound

**Decision.** A check of grants follows any number of groups, roles and parents, and searches roles from both ends. The limits are on what a scoped
administrator may write, so that one ward cannot slow another's checks.

**Status: stands.** The first edition of the rules, which this page mentions, [is gone](versions.md#withdrawing-the-first-upgrade).

A check stopped at 1,024 groups, 256 roles or 256 ancestors and answered `too_complex`, but no write knew of those bounds.
So a 256th role that included `read` broke every check of `read`, and one ward's administrator broke a doctor's access from
another ward by giving her own 300 parents. Judging her requests walked the hierarchy once for each change, while the log
waited: 5,000 changes in a tangle of 255 records held up all revocations for over 100 s. All three were found by reading.

## Checks

| option | why not, or why |
| --- | --- |
| Enforce the bounds at the write | 10,000 roles that include `read` is an ordinary hospital. One `join` near the top would have to be tried for every member below. States that are already past a bound would stay broken. |
| Remove the bounds, and list the action's roles as before | Every check of `read` would read 10,000 records, even for a direct grant. |
| Store each role's closure | One `define_role` could then cost the square of the roles, on every cache. |
| **Remove the bounds, and search roles from both ends** | Chosen. A check first finds a grant that could apply, and only then asks whether its role includes the action, walking down from the role and up from the action by turns. The shorter walk sets the cost. |

Caches now hold `Actions`, the reverse of `Roles`. The delta's encoder adds it, and loading an older snapshot derives it.
A walk keeps 1,024 ids on the stack, as before, and moves to the heap beyond that.

All figures were measured on a 32-core machine with a load average near 60. Ordinary checks, as the p50 and p99 of
`inforce-lab bench index --subjects 300000 --resources 100000 --seed 1` (last in `a6aca4c`) in µs, from two runs of each build in turn:

| | with the bounds | without |
| --- | --- | --- |
| direct, any subject | 1.23 and 2.61; 1.50 and 3.04 | 1.37 and 2.88; 1.54 and 3.02 |
| its floor, a hash lookup | 1.23 and 2.20; 1.40 and 2.56 | 1.34 and 2.45; 1.44 and 2.54 |
| through two groups, a role and a parent | 2.22 and 3.81; 2.24 and 4.22 | 2.20 and 3.41; 2.35 and 3.50 |

That noise hid a real loss. Both builds of the index linked into one throwaway program, taking turns on 1,000 names, showed
that our first version was 8 to 17% slower: one resumable walk served all three relations, and read each group's record twice.
With a plain loop for groups and parents, the best of 3,000 turns took 267 ns before and 268 ns after for a direct check,
and 770 and 762 ns for a nested one.

Wide checks, as means from one run of `cargo bench -p inforce-ledger --bench walks` (last in `a6aca4c`). All but the one with 64 parents were errors before.

| check | time |
| --- | --- |
| `read` is in 10,000 roles, and the subject holds `read`, one of the roles, or a role above one | 0.40, 0.50, 0.57 µs |
| the same, denied: the subject holds a role of 30 other actions | 2.8 µs |
| the same, denied: the subject holds 100,000 other actions on that resource | 2.5 ms |
| 64, 1,000 and 100,000 parents | 1.6 µs, 56 µs, 6.0 ms |

## Scoped administrators

With no bound on a check, whoever adds links above a shared chart sets the time of other people's checks. So `change_under`
may leave at most 64 links above any resource. Counting only above the resource that gets the parent is not enough, since a
chain can grow from its top: everything under it is counted too, within 1,000,000 steps. Only a request that adds a link can
be refused for either reason.

Whether a request is within its scope is judged with no limit, so that no revocation is refused for its reach. One search
(Tarjan's) serves the whole request and follows each link at most once. Entries of the first edition keep their rule that a
resource with over 256 ancestors is under nothing, and with it a walk for each distinct resource.

In the same benchmark, the scope of 250,000 resources with 64 parents each took 450 ms to judge, and a move that used up its
1,000,000 steps took 246 ms. Those are the most that scoped administrators can arrange.

## What is left

- The right `change` can still make a check slow, with 100,000 parents or groups. It could as well revoke the grant.
- A ward's administrator could grant somebody 100,000 made-up actions on her own chart, whose check then took 2.5 ms. She is now held to 64 for
  each subject and resource. She can still multiply that by the 64 links above a chart and by the person's groups; we have not measured that.
- Judging a scope is linear in the links above the resources named. Only the right `change` can make those more than 64 each.

# Walks with no bound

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

## Scoped administrators

With no bound on a check, whoever adds links above a shared chart sets the time of other people's checks. So `change_under`
may leave at most 64 links above any resource. Counting only above the resource that gets the parent is not enough, since a
chain can grow from its top: everything under it is counted too, within 1,000,000 steps. Only a request that adds a link can
be refused for either reason.

Whether a request is within its scope is judged with no limit, so that no revocation is refused for its reach. One search
(Tarjan's) serves the whole request and follows each link at most once. Entries of the first edition keep their rule that a
resource with over 256 ancestors is under nothing, and with it a walk for each distinct resource.

## What is left

- The right `change` can still make a check slow, with 100,000 parents or groups. It could as well revoke the grant.
- A ward's administrator can grant somebody thousands of made-up actions on her own chart. That person's check of that chart
  then takes a step for each role that includes the action: 3 ms with 10,000 roles.
- Judging a scope is linear in the links above the resources named. Only the right `change` can make those more than 64 each.

# A search for new bugs among the fixes

Somebody who wrote none of the fixes read them at `d33be3b7`, looking for lost changes, wrong answers and untrue replies, above all where two fixes meet. They also tried real processes.

## What it found

- [ReadChanges went on from a token of a lost history](../bugs/read_changes_goes_on_after_restore.md)
- [An import or a migration went on after a restore](../bugs/import_goes_on_after_restore.md)
- [A tuple that was past its time could still make a check an error](../bugs/overdue_tuple_fails_a_check.md)
- [`restore --left-out` passed over a very large SCIM request](../bugs/left_out_omits_huge_request.md)

## What held on real processes

**Odd names.** 43 seeds each sent 150 random requests to a node with an agent: grants, tuples, models with `but not` and conditions, bindings, expiries, lock-outs and SCIM.
The names had slashes, colons, wildcards and line breaks, or were of the greatest length. Nothing crashed or gave a 500. The agent, the node, the explanations and the lists agreed.
No removal gave access, every `verified` was true, the changes that ReadChanges listed added up to the store, and an export gave no more access once it was imported elsewhere.

**Expiries and keys amid faults.** 4 writers sent grants with short, long and no expiries, grants again, revocations and offboardings, to 3 nodes that took a snapshot every 100 entries. In 2 runs, one of them with the fixes above, there were 80 faults:
nodes were killed, frozen, wiped and replaced, all were killed at once, and 2 agents restarted with and without their checkpoints.

| what was compared with the writers' own record | how many | wrong |
| --- | --- | --- |
| acknowledged requests, against every node's export at the end, with each expiry | 6,019 | 0 |
| answers of the agents | 42,398 | 0 |
| repeats of an earlier key, which must keep their position and apply nothing | 1,730 | 0 |
| requests that were told `not_applied`, and must never appear | 44 | 0 |

## What held by reading only

- When `not_applied` is said: at the leader's gate, after forwarding, and in the clients for Rust, Go, Node and Python and the console.
- The table of idempotency keys, and the age of a request.
- The ledger's sorted runs of expiries, with snapshots on another thread and with sweeps.
- Overdue expiries at neighbours, and on the routes for AuthZEN, OpenFGA and proxies.
- Loading a cache in pieces or from a peer, spare links, and checkpoints.
- The repair, excuses and foundings, the audit trail, the archive, and watches across a restore.
- Changes of the roster, the HTTP server's budgets, and OpenID Connect.

Nobody read Java's client for this. No full disk or failed sync was injected: [the checks of the promises](promise-checks.md) have those.

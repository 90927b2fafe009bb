# Scopes

**Decision.** A server or a relay may hold only some stores. Ids stay global, nodes cut each entry into one part for each audience, and relays only select parts.

**Status: stands.** [The rules](../docs/rules.md) O1 to O4 state it, and [the page on teams](../docs/teams.md) shows its use.

## The problem

One dismissal should cover every application, so all teams must share a cluster. But every server held every store, so the cafeteria's had the name of every psychiatric chart, and the memory for them.

## The options

Only the chosen ones were built, so the others have reasons and no figures.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Whose ids? | Global ones. A scoped server pays about 10 bytes for each id below its highest. | Private ids would differ between a cache's two relays, and each scope would need its own encoding. |
| When is an entry cut? | Only while somebody has a scope, and only for the stores in some scope. | Cutting always would charge fleets that have no scopes. |
| Where do repeated names go? | In a supplement beside each part, which only scoped servers get. | Inside the parts, every unscoped server would be sent them and apply them again. |
| How does a scope change? | The log keeps the position since which a member has had its scope, and nothing earlier is sent. | Closing links at the change says nothing about a server that returns with an old checkpoint, or lies about its position. |
| Where is an edge's store known? | From the names of plans' records, in the region. | The ledger knows it directly, but a separate relay has no ledger. |
| What of a node that has not heard of a scope? | The certificate has a mark, and an unknown marked name gets nothing. | Serving only while current would slow every fleet's start. A list of stores in the certificate could not be narrowed. |
| What of groups with no name? | A missing record counts as empty, in a scoped region only. | A placeholder name in the common part would overwrite the real one from a store's part. |

## What went wrong

- The first design took the scope from the log alone. A lagging node, or one restored from an older backup, would then have given a new server everything.
- A hidden group that is locked out looks like a stranger, and a userset contains itself. So a server fails such a question where it would allow.
- The oracle found that a scoped relay applied its parts without their supplements. Its own copy lacked names, although its servers' did not, and all the tests on real processes had passed.
- It also found that a tuple's ended terms can outlast their label, so their removal reached nobody. Removals whose owner may have gone now travel in the common part, as bare numbers.
- We expected memory and the time to load to fall alike. The time did not, probably because the node must pass over every record of the large store.

## Figures

These are from `inforce-lab bench scopes` at `ca5d4fee`, built without LTO, on 8 cores of a shared machine. The two sides took turns.

Beside the hospital at 15 million tuples (`--nodes 1 --tuples 15000000 --teams 1`), with a store of 20,000:

| server | region, MB | from its start to its first answer, s |
| --- | --- | --- |
| without a scope | 570 | 1.39, 1.68, 1.54 |
| scoped | 56 | 0.54, 0.53, 0.56 |

The target for both is a quarter, so memory met it at 10% and the time missed it at 35%. The search has since got a quicker first pass on up to 4 threads, whose gain has not been measured.
An import of 60 million did not finish in the 4 minutes that the run had.

With 300 servers, and 200 writes a second dealt among 30 stores (`--tuples 10000 --servers 300`):

| servers | a write's p50, ms | p99, ms | deleting 20,000 tuples, ms |
| --- | --- | --- | --- |
| without scopes | 32, 33, 32 | 83, 62, 63 | 1,060, 670, 1,030 |
| in 30 scopes | 29, 24, 28 | 75, 49, 86 | 399, 390, 420 |

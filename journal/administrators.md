# Administrators who are locked out, or hide

**Decision.** An administrator who is locked out has no rights, and the tokens that they issued stop working. The nodes' own setting decides how long
the audit trail must be kept. A node whose wall clock is far off uses the median of the nodes' clocks.

**Status: stands.** The walk that looks for a lock-out [has since been bounded](bounded-entries.md#where-each-bound-is).

A review of the code found three ways around the register of administrators, and each was then shown on a running cluster. A suspended
administrator resumed himself. An operator issued a token in another's name, granted with it, trimmed the whole trail, and
`audit verify` called the rest intact. And one entry stamped 30 years ahead stopped every later trim.
Nothing on this page was timed: the options differ in what they let through.

## A lock-out takes away rights

| option | why not |
| --- | --- |
| Refuse to suspend an administrator | A lock-out must never be refused, least of all that of a whole firm. |
| Dismiss whoever is suspended | `resume` would not undo a mistake, and every suspension of a group would have to look for administrators in it. |
| Keep the set of locked-out administrators | Any `join` can change it, so each would walk from up to 10,000 names. |
| **Walk up from the caller's name at each request** | Chosen. Only the caller pays, and root pays nothing. |

A read cannot wait for the state's lock, so each batch that changes the index publishes a pin of it beside the register.
The walk has no bound, unlike a check's: an error there would have to mean either "let in" or "shut out".

## A token stops with whoever issued it

Forbidding tokens for others would leave only root to set up a program. So a token records its issuer. Our first design
kept one name, and failed on paper: Otto issues a token for Maria, and with that one a second, whose issuer is Maria.
So a token inherits the issuers of the token that issued it.

Ending those tokens only on dismissal was not enough either, since a suspended Otto would resume himself as Maria. A token is
refused while any issuer is locked out or lacks `operate`. The price is that deactivating an operator stops the programs whose
tokens he issued, which can include the identity provider. Tokens that root issued are not affected, and the docs say to use those.

## Retention

| option | why not |
| --- | --- |
| A setting in the log that two operators must agree to lower | One operator can appoint the second. |
| A setting in the log that can only rise | A mistyped 600 years would fill the disks for good. |
| **A setting of the nodes** | Chosen. Whoever controls a node is trusted with everything already. |

The node that takes a trim puts its minimum into the entry, so all nodes judge alike even while their settings differ.
The default of 366 days is a token's longest life: the issue of every working token is still in the trail.

## A leader's clock in the future

| what read the stamp | what 30 years did | now |
| --- | --- | --- |
| expiry | revoked every grant with an expiry, for good | the clock is outvoted |
| tokens | refused them all; issuing one deleted all others, and it lasted 30 years | outvoted. Failing that, only the holder's own are deleted, and the new one is refused |
| the minimum retention | would have counted as over | outvoted |
| trimming | stopped at that volume for 30 years | the volume goes with the next one that is old enough |
| retry ids | aged them by 1 s | unchanged |

Limiting each step of the log's time, as retry ids do, does not suit expiry: after a weekend with the cluster down, grants
must end at once. So nodes put their wall clocks in the bulletins that they exchange anyway, and a node that is over 5 s from the
median uses the median. That does not help if most clocks are wrong, or a node has heard only one peer since it started.

## Strangers

A node cannot tell a stranger from somebody who was appointed a moment ago through another node, so it asked for a barrier,
which is an entry. Anybody with an account at the identity provider could thus grow the log. Our first fix waited 200 ms, applied as
far as any peer had vouched, and judged again. A vouch that was delayed for longer cost a new administrator a wrong 403. Now the node asks
the leader for a read index, which a round of heartbeats confirms and no entry records. One is on its way at a time, however many strangers ask.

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

## Fine points of release 0.4

- **Limits.** After 100,000 changes of rights within 65 minutes, further ones get `no_room`, except dismissals and revocations of tokens. An administrator who has over 20,000 memberships, counting those of their groups, also counts as locked out.
- **The provider as a subject.** Only an operator may suspend the identity provider itself, or join it to a group. A name that is in a group cannot be made a provider.
- **Issuers.** Each token records up to 8: its issuer, the issuer of that person's token, and so on. A token that follows over 64 replacements knows the earliest only as a range of ids. So it also ends if you revoke, under one of its issuers' names, any id in that range that no token has now. Nobody gets the right `provision` while they hold a token from an issuer other than root.
- **ID tokens.** Nodes recognise them by `at_hash` and `c_hash`. They also go by a `nonce` or an `azp` that is the audience, unless the token has `scope`, `scp` or the header `typ: at+jwt`. A token that names another purpose gets a 401. That is one with `events`, or whose `typ`, `type`, `token_use`, `token_type` or `token_name` is `id`, `refresh`, `offline`, `logout`, or a type such as `logout+jwt` that is not an access token's. Spellings such as `tokenType: refresh-token` count too. So does a token that `cnf` binds to a key, since nodes take no proof of that key.
- **The provider's keys** are fetched at most every 5 s. A node follows up to 5 redirects, though never away from https, and leaves out a key whose `use`, `key_ops` or `alg` is not for signatures. Until it can fetch them, a token with an unknown key gets a 503, which clients retry.
- **Which user an administrator is.** Appointing somebody again without `--user` or `--outside-directory` keeps the earlier choice, and nobody can change their own. An administrator who has a user's name, in any case, counts as that user, even with `--outside-directory`. One whose name is one user's `userName` and another's `externalId` is unidentified. Once the provider has sent a user, an unidentified appointment is refused.
- **A provider without `--outside-directory`** must be the only holder of `provision`, have no other right, be in no group and use an API token. Nobody can then sign in under its name, and joining somebody to `scim/deactivated` by hand needs `operate`. Once anybody else has deactivated a user, such a provider can only look up users and groups, and remove them.
- **A deactivated administrator's name.** If the name is already another user's `externalId` when its holder is deleted or renamed, inforce suspends it. The provider also gets a 409 for an `externalId` that names both an administrator and a group with members. Nobody can be appointed under a deactivated user's `externalId`.

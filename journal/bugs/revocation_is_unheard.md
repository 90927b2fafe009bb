# A revoked certificate worked at a member that had not heard, and the command reported success

State: mended. Word is carried wherever it can be, and otherwise the command exits with 3.

**How it showed.** The threat model of a1a4c50e listed three such members: a node that was down, an agent with no checkpoint, and the nodes of a restore from an older backup. A server that reaches only a stolen relay is a fourth. We first argued that no rule closes these, and left it at that. Two scenes then showed the harm. `cert revoke` exited with 0 while a node was down, and the revoked operator later forced an excuse there, which brought back a revoked grant. And a stolen server loaded everything after a restore, although the operator's own `crl.pem` named it.

**Cause.** A revocation is an entry of the log, and "in force" is a statement about checks, which need a lease. Admitting a link needs none.

## Why no member can help itself

Each sees exactly what it would see if nothing had been revoked. So it could only turn away every holder of that role.

| member | if it admitted nobody until it was current | what limits the harm |
| --- | --- | --- |
| a node that was down | It gets the log from other nodes, and needs an operator just when there is no leader. A cluster could never start again. | It gives no cache a lease or a snapshot until it has caught up. |
| an agent | It has nobody else to hear from. | It drops what a revoked relay gave it [once it hears](forgery_outlasts_a_relays_revocation.md). |
| a restored cluster | The entry may have been lost with the old disks. | It serves no cache until the release. |

Our mistake was to stop there. The *command* can know who has not heard, and the machine that restores often knows what was revoked.

## Fix: the command names who has not heard

`cert revoke`, `revoke-relay` and `revoke-server` list each member that would accept the certificate, and strike off those that some node shows at the entry's position. After 10 s they name the rest, and exit with 3. A node saves a revocation in its own file before it vouches for that position, so it still refuses after a restart.

- **The list of servers cannot come from the status alone**, since that has only whom the relays list, and the thief lists whom it likes. So it also has every server that has enrolled, from the new `GET /v1/servers`, and every valid certificate in the authority's register. A server that is merely off is named too. It is true of that server: it may come back to the thief.
- **A status counts only from a node that has the entry**, and so has closed the thief's links. Every node is asked apart, since the holder may be one of them.
- **A directory in `--publish` counts as told.** The command cannot see whether that is the machine's own or a copy, so it names such members in a line of their own.
- A name has heard once one of its caches has. Demanding all would count each dead incarnation for 10 minutes. So machines that share a name can hide each other.

## Fix: a restore carries revocations

The restored state gets the operator's `crl.pem`, the authority's, and all that the archive revokes beyond the restored position. They are put into the state directly. As entries they would need a holder's name, which a list lacks. The archive's part is the later state's own list, so a server's generations come out exactly as they were.

That also keeps a mistaken revocation, which `--until` used to take back. A certificate can be issued anew, and a thief who is let back in reads everything.

A restore also believes no backup that a node on the authority's list has signed. It used to read only the operator's copy.

## Fix: commands heed the list over https

By default a node serves https with its own certificate, so whoever had stolen its key could take administrators' tokens even after its revocation. A command now heeds the `crl.pem` beside its `ca.pem`. reqwest's own support for lists refuses every certificate whose authority has none, which would have broken a node that serves https under another authority. So the client builds its own verifier, and only if there is a list.

Browsers, the other SDKs' HTTP clients and a worker's calls to its neighbours still read no list. For neighbours one would not help, since it cannot name an enrolled server, and the region has no room for the log's.

## No bound for a server that reaches only the thief

We looked for a limit on how long such a server can be fed forgeries. It needs something fresh that only a node can make.

| option | why not |
| --- | --- |
| Nodes sign a beacon, which relays pass on, and without which a server stops trusting its relay. | Caches must go on accepting relays that speak version 12, for the upgrade and the way back. The thief simply speaks that. A cache learns the cluster's version only through the thief, and its checkpoint has no place to keep it. This is the design to try once version 12 is dropped. |
| Have servers check the nodes' signatures on their leases. | The same, and signatures on the path of every renewal. |
| Have a server refuse unless it hears a node directly. | A site whose servers lose the nodes but not their relays would stop, with nothing stolen. |
| Rely on the idle links to the nodes, which servers keep anyway. | They do bring word from a careless thief. But the nodes' addresses and the revoked list come with the state, so a thief can send false addresses, or revoke every node and the other relay. To ignore a relay's word on nodes would let a stolen *node's* key work there instead. This is by reading. |
| Certificates that last minutes. | An outage of the issuer would stop every link. |

For the other members, these were rejected:

| option | why not |
| --- | --- |
| Let servers tell a restored cluster what was revoked. | One hostile server could revoke every node. Signed revocations would allow it, but reach only as far as some server that had heard. |
| Have a restarted node ask its peers before it admits an operator. | With the peers down, it must either admit him or make `excuse` impossible. With them up, it is already reading their log. |

**Test.** The cluster's `unheard_revocations`, and `ports::a_command_sends_no_token_to_a_node_that_the_list_beside_its_authority_names`.

**Cost.** While a member is down, these commands take 10 s longer to return, although the revocation is in force at once. Servers that are gone for good and not revoked make each revocation of a node or a relay exit with 3.

**What remains.** A node that had heard and then loses its disk knows nothing until it reads the log, unless it has `crl.pem`. That list cannot name an enrolled server, so a restore with no archive loses such a revocation like any other change in its gap.

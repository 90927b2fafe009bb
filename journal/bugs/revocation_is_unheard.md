# A revoked certificate works at a member that has not heard of the revocation

State: open.

**How it showed.** The threat model of a1a4c50e listed three such members: a node that was down, an agent with no checkpoint, and the nodes of a restore from an older backup. A server that reaches only a stolen relay is a fourth.

**Cause.** A revocation is an entry of the log, and none of them has that entry.

**Why no rule closes it.** Each sees exactly what it would see if nothing had been revoked. So it could only turn away every holder of that role.

| member | if it admitted nobody until it was current | what limits the harm |
| --- | --- | --- |
| a node that was down | It gets the log from other nodes, and needs an operator just when there is no leader. A cluster could never start again. | It gives no cache a lease or a snapshot until it has caught up. |
| an agent | It has nobody else to hear from. | It drops what a revoked relay gave it [once it hears](forgery_outlasts_a_relays_revocation.md). |
| a restored cluster | The entry may have been lost with the old disks. | It serves no cache until the release. |

| option | why not |
| --- | --- |
| Let servers tell a restored cluster what was revoked. | One hostile server could revoke every node. Signed revocations would allow it, but reach only as far as some server that had heard. |
| Have a restarted node ask its peers before it admits an operator. | With the peers down, it must either admit him or make `excuse` impossible. With them up, it is already reading their log. |
| Certificates that last minutes. | That only shortens the time, and an outage of the issuer would stop every link. |
| Have servers check the nodes' signatures on their leases. | A cut-off relay could then hide nothing for longer than a lease. It is a new protocol, with signatures on the path of every renewal, and was not tried. |

The argument does not cover `restore --until`, whose archive may have the later revocation. `--left-out` names it, for the operator to repeat. The restore could carry it over, but that was not tried.

`crl.pem` carries a revocation by another road, and closes each case but that of an enrolled server, which it cannot name.

**Test.** The three `known_issue_` tests in the cluster's `unheard_revocations`.

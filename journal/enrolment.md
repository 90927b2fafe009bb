# Enrolment

**Decision.** A server makes its own key, and trades an enrolment token for a certificate. The token is itself a short-lived certificate. Each node
signs with an intermediate authority of its own, which can certify only servers.

**Status: stands.**

**The problem.** Each of 1,200 servers needed a key that was made elsewhere and copied to it, and again every year. Nothing here was measured for speed:
the options were weighed on what each would let an attacker do, and only the chosen ones were built.

## What a token is

| option | against |
| --- | --- |
| a secret whose hash is in the log, traded over the HTTP API | the server must first trust the API's https authority, which is another file to copy, and must reach the administrators' port |
| the same secret, on the link port with no client certificate, as kubeadm does | opens the port to strangers, needs a verifier of our own for the pinned hash, and keeps every unused token in the state |
| **a short-lived certificate with its key** | is about 3 kB long |

With the third, the ordinary handshake checks the name, the expiry and the authority, both ways. Renewal is the same request under another certificate. At first the log kept only
the tokens that were *spent*, each with a digest of the key that it was spent on. The same key again is a lost reply, and gets a certificate; any other is refused.

## What the nodes sign with

The root key on the nodes would let a stolen node make operators for ever. A second root for servers needs every member to tie roles to roots, in code of our own.
An intermediate with a name constraint is enforced by the TLS library, and `ca.pem` does not change. Each node has its own, so one can be revoked alone.

We also considered accepting only certificates that the log lists, which would make a stolen issuer worthless. Then a restore from yesterday's backup would cut off every server that had enrolled since.

That was half right. A review showed that a thief could forge a certificate or a token with a stolen issuer, trade it at another node, and so outlast the issuer's revocation.
So the log now counts each name's unused tokens and lists its keys, and consults them only to *issue*. Links still rest on signatures alone, so a restore cuts nobody off: a server that it has lost has at least 45 days to enrol again.

## Revoking all of a server's certificates

Listing them fails for those that a lagging node has just signed. Banning the name fails when the machine is rebuilt. So a certificate carries a *generation*, and revoking a server
revokes one id, a hash of name and generation. That id travels in the existing list, and the current generation is the first that is not in it, so there is no new state.

Two holes showed up while writing this down. After a restore that has lost a revocation, the cluster would revoke generation 0 again and leave a server of generation 1 running. So a
generation is accepted only once the one before it is revoked. And an enrolled `cert.pem` ends with its issuer, which `cert revoke --ca` would have put on the list, cutting off a fifth of the fleet.

## Renewal keeps the key

A new key means replacing 2 files, and a crash between them leaves a server that can neither start nor renew. With the same key, one rename does it. The cost is that a stolen
key stays useful until the server is revoked; but a thief who can renew would outlast a rotation as well.

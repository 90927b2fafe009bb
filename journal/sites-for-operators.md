# Sites for operators

**A relay's certificate names its site, and a server's site is only a setting.** The nodes ask the relays for their caches when somebody looks, or when the numbers have changed. This stands.

## Where a site is written down

The design says that a cache accepts only its own site's relays. That rule protects the cache, from a relay whose key was stolen elsewhere.

| option | why not |
| --- | --- |
| The server's certificate names the site. | Every certificate of 0.1 names none, so the fleet would enrol again, and again for each move. The token, the log's record of it and each renewal would have to carry the site. And it would protect nobody more: a thief with any server's key reads all permissions anyway. |
| The log lists the sites and their relays. | A server would learn whom to trust from the relay that it is about to trust. |
| **The agent's settings name the site and its relays.** | Chosen. The dialer demands the whole name `NAME.SITE.relay.inforce`. |

The cost is that adding a relay to a site means copying its servers' settings out again.

No enrolment token can yield a relay, without any new check: a node's issuer is held to names under `cache.inforce` by a name constraint, which every member's TLS library enforces.

## Revoking a relay

A renewal makes a new key and leaves the old certificate valid, and it overwrites the only copy of that certificate. So `cert revoke FILE` could not end a key that was stolen before the last renewal.
Servers solve that with generations in the log. For relays we chose the smaller thing: the authority appends each certificate to `issued.pem`, and `cert revoke-relay` revokes all that bear the name.
That also gave `cert list`. Since `status` and that command know a relay by its name alone, `cert issue` refuses one name in two sites.

## What `status` costs

A node no longer hears each cache, and its work must not grow with them. So it asks every relay for its list when somebody wants one, for at most 20,000 caches a second.

We first thought that asking on demand was enough. A look at the console showed otherwise: a server that had died together with its relay, before anybody had looked, was in no list, and the page said "8 of 8" for a fleet of 9.
A site that is cut off would have vanished in the same way. A node now also asks, at most every 5 s, if some relay's number of caches has changed. A calm fleet pays nothing for that.

## The upgrade from 0.1

Release builds, 5 nodes, 20 agents and 1 million grants on one machine, under other load (a load average of 77 to 219 on 32 cores). All nodes were restarted at once, and then all agents.

| run | the last server answers again, from the first signal | the first write returns |
| --- | --- | --- |
| 1 | 1.9 s | 2.2 s |
| 2 | 1.8 s | 2.2 s |
| 3 | 1.5 s | 2.3 s |

We had expected an old agent to log "no wire version in common". One that is running does not: it logs only the first failure for each node, which is the connection's end. So the nodes now warn of each address that they turn away.

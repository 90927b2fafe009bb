# One link to a node for every cache of a site

**Question.** How can a site turn to the nodes within the grace period, if its servers must not all dial them at once?
[A distant site](bugs/distant_site_refuses_without_relays.md) refused because a dial took too long, and [a large one](bugs/large_site_refuses_in_shifts.md) because dials were rationed to prevent [a stampede](bugs/caches_stampede_the_nodes.md).

| option | verdict |
| --- | --- |
| Dial as soon as a grant is overdue. | The handshakes still take most of the grace period at 200 ms, and every stall of the nodes starts a stampede. |
| Let a relay pass on that its scouts have found the nodes well. | The rest dial only after the scouts have, so a distant site waits twice as long. |
| Keep idle links to all nodes. | Each node would have a link and a probe a second for every cache of the fleet, and all would be dialed again after a stall. |
| Ask every relay and the nodes whenever a grant is late at all. | On a busy machine that is often, and each time the log would cross the site's line once more. |
| **Keep one idle link, and use it once the whole site is 100 ms late.** | Chosen. Only this one was built. |

The timers that choose a home are as they were, but no check of a site depends on their sum any longer. Any relay's lease is safe, so no rule changed. A cache that follows a node also dials the listed nodes that its log does not name, as H4 needs.

A lifeline is dialed only at a cache's start or while its site serves. One that dies in an outage stays dead until that is over, and each cache then waits up to 50 ms for each server of its site.

The first version counted a cache's own stalls against its site, so a flapping server took leases from distant nodes.

## 10,000 caches in virtual time

    cargo test -p inforce-protocol --test protocol -- --ignored ten_thousand_caches_neither --nocapture

There are 5 nodes, and 50 sites of 200 servers at 3 to 150 ms. A stampede would be 50,000 dials at once. Every deadline is checked against promise 2.

| scene | most dials to the nodes in 1 s | checks |
| --- | --- | --- |
| 3 nodes stall for 1 s, and later for 3 s | 3,224 | All caches answer 2 s after the return. |
| the lost lifelines are replaced, within 11 s | 634 | |
| all relays lose the nodes | 3,112 | None waits for over 268 ms. |

The bursts are the scouts'. With 400 caches they were 205 dials before the change, and are 164. A handshake costs no CPU time there, and no real fleet of that size has run with lifelines.

## More than one

One link [failed together with its node](bugs/lifeline_fails_with_the_relays.md). So a cache now keeps so many that no minority of the nodes has them all. The figures above are from before that.

The scouts have since gone, and a large site asks its lifelines more rarely: see [the pace of a cache](the-pace-of-a-cache.md#slow-nodes-or-relays-that-have-lost-them).

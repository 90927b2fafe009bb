# Admission control on the link port

**Decision.** A node bounds the handshakes in progress, and evicts a silent one when it needs the place. Each server has a quota of links and of new
incarnations, and one limit on how long all its caches may delay writes. Revoked certificates travel in the log.

**Status: stands.** HTTP has since got [its own budgets](budgets.md), and handshakes between nodes [skip this queue](choosing-a-feeder.md#handshakes).

**The problem.** A node accepted every connection. 2,300 silent ones, against a limit of 2,048 files, made it exit when the log
next opened a file. One cache certificate could hold thousands of links, each woken by every range, and name any number of
incarnations, each a record that every vouch scans. Revoking the certificate closed no idle link, and meant copying a file to
every machine.

## Handshakes

| option | why not |
| --- | --- |
| A plain limit | Silent connections take every place for the 5 s timeout, and honest ones wait in the backlog behind them. |
| A limit for each address | An attacker may share an address with honest servers, behind NAT or on one machine. |
| Always evict the oldest | Accepting is far quicker than a handshake, so a wave of honest dialers would evict each other. |
| **Evict after a grace period, and only when the place is needed** | Chosen: 50 ms for a whole ClientHello, then 500 ms for the rest. |

Strangers could still fill the queue ahead of a member, so the last quarter of the places now [takes a proof of membership](bugs/handshake_flood_keeps_a_node_out.md).

Measured: 5,000 dials at once on loopback, a listener on 2 threads, a debug build, and a load average near 90 on 32 cores. 2 runs each.

| places for handshakes | silent connections | all connected after | dials repeated |
| --- | --- | --- | --- |
| no limit | 0 | 2.3 s, 2.1 s | 0, 0 |
| 1,666 (20,000 files) | 0 | 1.9 s, 2.4 s | 0, 0 |
| 1,666 | 2,300 | 1.9 s, 1.9 s | 0, 0 |
| 170 (2,048 files) | 0 | 2.0 s, 1.8 s | 24, 59 |

HTTP used the same pool, until it got [a budget for each caller](budgets.md). Its share of the files fell from a third to an eighth, because with 20,000 files a node must hold the
14,400 links of 9,600 private caches while one node of 3 is down. A wrong guess: that `readable()` on a new socket waits for the
first byte. It returns at once, so the pool evicted nobody until a test showed it; HTTP now peeks.

## Links and incarnations

A link over the quota is refused. Evicting the oldest instead would make all caches of a server with one too many take turns to
fail, with no clear error. The cost is that dead links count until they are noticed, so accepted sockets have TCP keepalive.

A record with an unexpired lease may never be dropped, so incarnations are bounded before the grantor: a link speaks for one, and
a server's new ones pass a token bucket. A fixed number would not do, since a crash loop makes new ones honestly. A silent record is
kept for 10 minutes, so one certificate keeps about 2,500 at each node (calculated: 128 + 4 a second).

## Revocation

The log's list travels in `Membership`, which every snapshot, checkpoint and range already carries, so there is no new message.
The cost is that the whole list, at 16 bytes each, is sent at each change; hence the limit of 10,000. A certificate is named by issuer
and serial number, not by fingerprint, because its holder can turn an ECDSA signature into a second valid one.
`crl.pem` stays, for the moments when a node has no log. Both feed one set, which wakes the links that wait.

## Measured

`inforce-lab bench steady hostile --servers 20 --workers 2 --grants 100000 --seconds 10 --seed 1`, twice in a row on one fleet. Release nodes and
agents, a debug driver, and a load average near 70 on 32 cores, so the figures are rough.

| wait, ms | p50 | p99 | p99 in the first 10 s | refusals |
| --- | --- | --- | --- | --- |
| steady | 10.8, 11.9 | 43.2, 29.2 | | 0 |
| hostile | 13.4, 14.5 | 35.3, 37.7 | 2,005, 1,995 | 0 |

Each node kept 64 feed links and 64 lease links of the hoarder, and answered 207 and then 141 invented incarnations.
**The first seconds miss the target**: an invented incarnation that takes a 2 s lease and falls silent must be waited for, until
[its server's absences](fencing.md) keep it out. No limit on numbers prevents that, since one incarnation is enough.

`hostile` reported its first 10 s apart when these figures were taken. That hid the miss, so the scenario now counts from its first second.

## A budget for each name

The penalties for faults judge one incarnation, partly on its own word, so a stolen certificate could spread its harm over many. Three rules close that:

- **A first lease is earned**, by keeping up for 20% of its length. A fixed 50 ms came first (`ff104d6`), and lost: on a busy machine an
  invented incarnation lasted that long by accident, and left a lease of 2 s behind.
- **A long lease is given on credit.** Delay spends a name's credit, and a name without any gets twice the fleet's length.
- **A name's caches share one limit on delay**, and the fleet's health is counted in servers, so that 64 lagging incarnations are not a majority.

`inforce-lab bench steady hostile impostor --servers 20 --workers 2 --checks 4000 --grants 100000 --seconds 10`, debug builds, a load average of 60 to 100
on 32 cores, 2 runs each. No healthy server refused a check in any run.

| wait p99, ms | steady | hostile | impostor |
| --- | --- | --- | --- |
| a probation of 50 ms | 59, 36 | **1,284**, 60 | 828, 844 |
| a probation of 20% of the lease | 65, 86 | 44, 19 | 867, 860 |

**The impostor is not stopped, only bounded.** It behaves until it has leases, and then fails exactly as an honest server with a 700 ms stall does. Suppressing
it sooner would suppress honest servers too, and few refusals matter more than short waits. `status` names it, and revoking its certificate ends it.
Since then, [a server without credit cannot renew through a stall](suppression.md), which brought that p99 to about 300 ms.

## Fine points of release 0.4

Nodes and relays have the same limits. A *name* is that of a certificate, and the figures for each name grow with `--caches-per-server`.

| what | limit |
| --- | --- |
| file descriptors | 512 are reserved for the log, or 25% if there are under 2,048 |
| handshakes | 1/12 of the file descriptors, up to 8,192, for 5 s each. When all are taken, one with no ClientHello is dropped after 50 ms, and any other after 500 ms more. The last quarter are for proven members, 16 for each name but a node's |
| links, for each name but a node's | 64 of each purpose |
| links, in all but relays' | the remaining file descriptors, up to 131,072. That is 51,371 of the usual 65,536 |
| new incarnations | for each name, 128 at once and then 32 a second; in all, 100,000 and 1,000 a second |
| downloads, for each name | an equal share of the bandwidth. Beyond 8 GiB at once and 32 MiB a second, only 512 KiB may be under way, on 8 links |
| new snapshots, for each name | 64 at once and then one in 10 s. Beyond that, it gets the same one for 20 s |
| samples of a snapshot | 4 of 512 KiB for each download |
| messages, for each name | 20,000 a second, besides 2 for each range that it was sent. A link is closed once 1,024 answers wait to be read |
| a cache's message | 256 bytes, and on average twice that with TLS. A request for a certificate may have 16 KiB |
| enrolments and renewals | 1 a second for each name at each node, and 100,000 enrolments in 8 days. The log remembers 64 keys for each of 90,000 to 100,000 names |
| an agent's share port | 128 handshakes, 32 links, and 2 for each name |

- **What strangers can take.** Frames that ask for nothing are charged to nobody, and the HTTP port's TLS handshakes share one thread with `/healthz`. Strangers can also slow the thread for nodes' and relays' handshakes. Open links run on other threads.
- **Unfinished handshakes.** A stolen server's key can keep 16 of the places for handshakes, and a node's key all of them, so revoke it. A member whose clock is over 1 hour wrong gets no new link while strangers crowd the port.

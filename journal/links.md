# Links: mutual TLS, and what it costs

**Decision.** Every link between members uses mutual TLS, with P-256 keys and X25519. A member notices new certificates and revocation lists when it
next uses them, and revoking a certificate also ends its open links.

**Status: stands.** Revocations now [also travel in the log](admission-control.md#revocation), so the operator need not copy a list to each member.

Leases and vouches count by proven name (C2), so every connection has had a certificate on both ends
from the first version. A node holds thousands of links, and a node that comes back is dialed by the
whole fleet at once.

All figures are CPU time of one thread that played both ends over loopback, in a release build, from
a throwaway program. The machine was very busy, with a load average above 60 on 32 cores.

## The handshake was thirteen times dearer than it had to be

I assumed that the libraries' defaults were the quick curves, and timed handshakes only as an
afterthought. One cost 7.5 to 8.4 ms, and the profile was nearly all P-384: it is the default both of
rcgen's keys and of rustls's key exchange, and ring has no fast code for it.

| keys, key exchange | one handshake, both ends, three runs |
| --- | --- |
| P-384, P-384 (until `c9ae49f`) | 7.49 ms; under strace, 7.91 and 8.38 ms |
| P-256, X25519 | 0.58, 0.89, 0.59 ms |

No test had noticed, since tests have a handful of servers. An operator's own authority may use any
key that rustls accepts, and pays accordingly.

Session resumption is off: a resumed session skips the revocation list.

## Driving rustls directly gained no speed

tokio-rustls reads a socket in small pieces, so I wrote the two halves of a link on rustls itself,
with one read of 64 KiB into the stack. I expected bursts to be clearly cheaper. They are not:

| frame | our halves, three runs | tokio-rustls, three runs |
| --- | --- | --- |
| 100 B | 6.1, 5.6, 6.0 µs | 6.7, 5.3, 5.7 µs |
| 120 KB | 70.6, 73.7, 72.0 µs | 72.8, 67.3, 68.7 µs |

A large frame takes 2 reads instead of 12, but the time goes elsewhere. The halves stayed for two
other reasons. A send is cancel-safe, so a timeout cannot leave half a frame on a link that is then
used again. And what waits for a slow peer is a reference to the frame that all peers share,
encrypted 64 KiB at a time. tokio-rustls still does the handshake.

## A refusal has to be said

In TLS 1.3 the dialer finishes before the acceptor has judged its certificate, and roles are judged
later still. A cache with the wrong certificate would see only a closed link. So the acceptor's first
frame is a verdict, which costs the dialer half a round trip more than the handshake. The purpose and
the wire version travel in ALPN, where a mismatch is an alert that we can put into words.

## Renewing and revoking without a signal

| option | why not, or why |
| --- | --- |
| reload at SIGHUP | a private cache lives in somebody else's process, and owns no signal |
| a thread that watches the files | one more thread in each of 9,600 workers |
| revocations in the log | a revoked node takes part in deciding them; and an operator's own authority speaks in lists anyway |
| look at the files when they are used, at most once a second (chosen) | four `stat` calls a second, and nothing to start or stop |

The price is that the operator has to copy the list to each member.

Links last for months, so judging a certificate only at the handshake would revoke nothing. Each link
looks its peer's serial number up once a second. At first only the receiving half did: a thief who
kept quiet on a feed link would have been sent every change for ever. I found that by holding the
documentation against the code, and the test now covers both halves.

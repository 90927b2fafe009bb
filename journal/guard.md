# The guard

**Decision.** `inforce guard` checks every piece of a request or a reply after it has read it, and takes a hold only for an exchange that is long or large. It is an ordinary worker, and needs no new rule. [Its speed](guard-speed.md) has a page of its own.

**Status: stands.**

## The problem

Behind the example for nginx, a WebSocket delivered 252 messages in the 5 s after a `verified` suspension. Holds prevent that only in an application that is rewritten for them.

## How access ends

Only the last of these was built, so the others' figures come from elsewhere.

| option | what is wrong with it |
| --- | --- |
| Hold every request. | Taking a hold costs [0.5 to 1 ms](holds-in-the-sdks.md) in a debug build, and an agent's first costs far more. And a frozen agent revokes nothing: the write returns when its lease has run out, while the holder hears the silence only after 1 s. |
| Only check each piece. | An idle WebSocket stays open, and no receipt counts anything. |
| **Both.** | Two mechanisms, which can race, as below. |

The order matters. A check that starts after a receipt reflects the write. So if a check allows after a piece has been read, that piece was sent before the receipt, however long the guard is frozen before it writes. A check before the read proves nothing. The end of a body is checked too, since it can commit an upload.

A request is held from its start if it is a WebSocket, or its body is over 64 KiB or of unknown length. Any other is held once its reply's head or body has taken 20 ms, or the reply is over 64 KiB. These two figures are guesses.

A streamed reply is its connection's last. hyper does not say when a reply's last byte has left, and a front proxy sends many people's requests over one connection. So the hold stays until the client has closed, and the cut is a reset, which empties the kernel's buffer.

## What the application sees

- The routes have a matcher of their own. `matchit`, which axum uses, cannot ignore capitals. Express and ASP.NET do, so `/wards/4/ADMIN` would have passed a wide route and reached the narrow route's handler.
- The narrowest route wins. If the first did, a wide route at the top would silently disable a strict one.
- A link to the application serves one client's connection, and is not used again after a request with a body. An application that leaves a body unread would take it for the next request, with any subject. A pool would save connections, and widen that risk to other people's replies.
- Only WebSockets upgrade. A tunnel of HTTP/2 would carry unchecked requests.

## Knowing the front proxy

- Beyond loopback a secret needs TLS too, as on every other port. Whoever read it could be anybody.
- The secret has a header of its own, since `Authorization` may be the application's.
- `--client-ca` needs `--client-name`. A hospital's authority signs for every laptop, and each could otherwise name any subject.
- The application must still be on loopback. Anywhere else, nothing would keep people from going round the guard.
- The unit runs as `inforce-guard`. The user `inforce` can write the region.

## Shadow and drain

A guard in shadow makes its check beside the request, so that a lapsed lease adds no wait to a trial. It takes no holds, so it cannot say which open sessions it would have cut. The ordinary log folds repeated lines, so only the decision log has every denial.

A drain that waited for WebSockets would always take its whole time, and under systemd new connections wait meanwhile. So they and event streams are cut after 250 ms. To go on accepting during the drain would hide that wait for long downloads too, but the requests accepted last would then need a drain of their own.

A guard that stopped could exit before its agent had heard of its sessions' end. `Holds::flush` now waits for that. One `Hold::close` for each would take a request for each.

## What failed

- **A drain closed WebSockets in good order**, and did not reset them. `select!` dropped the tunnel before its other arm cancelled the token. The drain's test saw the clean end.
- The manual's nginx sent `Connection: upgrade` with every request, and kept no connection open. It also sent `$host`, which has no port, while applications compare that with a WebSocket's origin.

- **The count was too low.** With 9,802 sessions open, three receipts counted 9,800 each. The two busy ones were missing: their own checks had seen the write while the agent was still sifting its holds, so they were released before they were revoked. A denied session is now cut at once, but keeps its hold until the revocation comes. Three further receipts counted 9,802. No test in CI holds this, since it takes a long sift.
- **An early answer became a 502.** Node answered a 20 MB upload with 413 and closed, and hyper gave up on the failed write before it read the answer, in 7 of 20 tries. A write to the application now never fails, and 0 of 20 did so.
- **The mend for that left a connection hanging**, as the link waited for the rest of an upload that the client no longer sent. The link now ends with the reply.
- hyper adds `keep-alive` to `Connection: close` if a reply in HTTP/1.1 goes to a client of HTTP/1.0. Reading its source showed that. The next person's request could have run under the last one's hold.

With the later checks and the hold's cut taken out, both tests of frozen processes saw bytes from after the receipt, and the test of all kinds of session found 16 sockets open when the write returned.

## Among other programs

The stage `guard` puts nginx in front, with the manual's settings. Node's `ws`, Chromium's WebSocket and `EventSource`, and curl's slow download and its upload carry a stamp every 2 ms. A revocation comes while the leader, the agent or the guard is paused or killed, and while each member of a 0.3 fleet is replaced. No stamp from after a receipt has arrived. Only the healthy rounds demand a verdict.

## The first measurements

These are runs of the first version's debug build, with the cluster, Node, nginx 1.22 and the clients all on 3 cores of a busy machine. They show that it works, and not how fast it can be.

| | result |
| --- | --- |
| Node's `ws`, an event stream and a slow `curl`, behind nginx | `verified` with 3 closed, after 10 and 11 ms. The last stamps, both ways, were 9 ms older than the command's return. |
| 9,800 idle WebSockets, which is what the limit of 20,000 files allowed | All closed, after 560, 623 and 878 ms, with a peak of 350 MB. The aim is 150 ms, and at 1 s they would count as unconfirmed. |
| The median that it adds to a short request, with `wrk` on one connection | 51 to 96 µs in nine runs, and 145 to 232 µs in the last three, when the direct requests were slower too. |

The slow `curl` still got about 5 MB after the receipt. They had passed the guard before it, and lay in the buffers of loopback sockets behind it.

## Fine points of release 0.4

- **A 400** is for a path with a dot segment, an empty segment, an encoded slash, a backslash, a semicolon, a control character or a double encoding. It is also for a request whose subject, host or length is ambiguous, or with a header that overrides its method.
- **Connections.** The guard closes one that shows no secret or certificate within 10 s. It resets one whose hold ends for any reason. A low limit on open files lowers `--max-connections`.
- **In shadow**, it still demands the secret or the certificate, and an unambiguous host and length.
- **Speed.** Requests that come together share their round trips, and the rate is the same with a trusted clock or without. Closing 10,000 connections takes 0.2 s on 8 cores.

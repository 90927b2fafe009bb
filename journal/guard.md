# The guard

**Decision.** `inforce guard` checks every piece of a request or a reply after it has read it, and takes a hold only for an exchange that is long or large. It is an ordinary worker, and needs no new rule.

**Status: stands.** It has no TLS, metrics, drain, shadow mode, unit or sidecar yet.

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

## What failed

- **The count was too low.** With 9,802 sessions open, three receipts counted 9,800 each. The two busy ones were missing: their own checks had seen the write while the agent was still sifting its holds, so they were released before they were revoked. A denied session is now cut at once, but keeps its hold until the revocation comes. Three further receipts counted 9,802. No test in CI holds this, since it takes a long sift.
- **An early answer became a 502.** Node answered a 20 MB upload with 413 and closed, and hyper gave up on the failed write before it read the answer, in 7 of 20 tries. A write to the application now never fails, and 0 of 20 did so.
- **The mend for that left a connection hanging**, as the link waited for the rest of an upload that the client no longer sent. The link now ends with the reply.
- hyper adds `keep-alive` to `Connection: close` if a reply in HTTP/1.1 goes to a client of HTTP/1.0. Reading its source showed that. The next person's request could have run under the last one's hold.

With the later checks and the hold's cut taken out, both tests of frozen processes saw bytes from after the receipt, and the test of all kinds of session found 16 sockets open when the write returned.

## Measured

These are runs of a debug build, with the cluster, Node, nginx 1.22 and the clients all on 3 cores of a busy machine. They show that it works, and not how fast it can be. It has not been timed beside nginx with `auth_request`.

| | result |
| --- | --- |
| Node's `ws`, an event stream and a slow `curl`, behind nginx | `verified` with 3 closed, after 10 and 11 ms. The last stamps, both ways, were 9 ms older than the command's return. |
| 9,800 idle WebSockets, which is what the limit of 20,000 files allowed | All closed, after 560, 623 and 878 ms, with a peak of 350 MB. The aim is 150 ms, and at 1 s they would count as unconfirmed. |
| The median that it adds to a short request, with `wrk` on one connection | 51 to 96 µs in nine runs, and 145 to 232 µs in the last three, when the direct requests were slower too. |

The slow `curl` still got about 5 MB after the receipt. They had passed the guard before it, and lay in the buffers of loopback sockets behind it.

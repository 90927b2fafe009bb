# Holds in the SDKs

**Decision.** Python, Node, Go and Java each have a small client of their own for the agent's socket. A session counts as closed only when the application's own code has said so.

**Status: stands.**

## The problem

A receipt's `closed` is only as true as the client that confirms it. The client must end a session before it confirms, must not let one stuck session delay another, and must notice a silent agent within 1 s.

## The options

None of the losing options was built, so they have no figures.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where is the client? | In each language, held alike by one conformance suite. | One in Rust, behind the bindings. Most of the work is running callbacks on the host's threads or event loop, which would still be written four times, and a Rust thread would survive neither a fork nor gevent. |
| Who judges the question first? | The local cache, and then the agent. | The agent alone. Its problems are coarser than a check's reasons: `no_store` and `no_model` are both `not_found`. The price is one more check. |
| How many connections? | One lasting stream, and a new connection for each request. | A pool. It needs rules for idle connections, for forks, and for keeping a confirmation from waiting behind a hold. Python and Java speak HTTP/1.0, which leaves no chunks to parse. |
| What confirms a signal or a context? | Releasing the hold. | The abort itself. It only asks the session to end, so the receipt would count sessions that are still sending. |
| What confirms a callback? | Releasing the hold, once the callback has returned. | Its return, as in 0.3. [The session could work on](bugs/session_works_on_after_its_receipt.md). |
| How does a fake keep holds? | It checks them all again after each change. | The agent's index. A unit test has few holds. |

Node's timers run before its sockets are read. After a blocked event loop, a plain timer of 1 s would end every session although heartbeats were waiting, so the client reads once more before it gives up.

## What it costs

One process took its holds one after another through the conformance driver, and one write then revoked them all. Each session slept 50 ms to close, and had 1 s. These are single runs of a debug build, on 8 cores of a shared machine.

| | taking a hold | the write, 1 hold | 1,000 holds | 10,000 holds |
| --- | --- | --- | --- | --- |
| Go | 0.7 ms | 54 ms | 65 ms | 148 ms |
| Node | 0.7 ms | 55 ms | 74 ms | 231 ms |
| Java | 0.5 ms | 57 ms | 173 ms | 568 ms |
| Python, asyncio | 1.0 ms | 58 ms | 109 ms | 698 ms; in two more runs, 671 and 9,288 unconfirmed |
| Python, threads | 0.6 ms | 58 ms | 371 ms | 7,744 unconfirmed |

A server's first hold took 80 to 200 ms. Waking Python's event loop for each revocation, and not once for a burst, took 136 ms for 1,000, and left some of 10,000 unconfirmed in its one run.

## Fine points of release 0.4

- **Cancelling an `async with` block** happens only if `on_revoke` has not failed, and only at asyncio's own waits, since a thread or another task would work on. The block then raises `Denied` or `NotCurrent`.
- **`inforce hold`.** Whatever the command leaves running when it exits is ended too. `inforce hold` passes SIGUSR1 and SIGUSR2 on to the command, leaves SIGINT and SIGQUIT to it, and ends the session on SIGTERM, SIGHUP and their like. If it gets SIGKILL or crashes, its child `hold-keeper` kills them all at once. If both are killed at once, only the command itself dies with them.

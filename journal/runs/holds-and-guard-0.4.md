# An independent test of holds and the guard in 0.4

A model that wrote none of this code read the manual and the source, and then tried to get a `verified` receipt beside an open session, or an `unverified` one after an ordinary event. It used real processes of a debug build, on 3 cores of a busy machine. Each scene ran once, so races may have been missed.

## What broke

| find | state |
| --- | --- |
| [Every client made its agent forget stuck sessions after 1 s of silence](../bugs/silence_forgets_open_sessions.md). | mended |
| [Python confirmed a cancelled block whose thread or task worked on](../bugs/session_works_on_after_its_receipt.md). | mended |
| [The command of a killed `inforce hold` worked on after a verified receipt](../bugs/killed_hold_leaves_command.md). | mended |
| A restore without `--replay` forgot a paused server whose stuck session began after the backup, so a removal was `verified`. It also listed as missing a healthy server that had been restarted since the backup. With `--replay` both were right. | [mended](../bugs/restore_misjudges_missing_servers.md) |
| A server that reached its relays but no node refused holds for want of "a lease", while its checks passed. | The message names both causes. |

## Missing servers

Nobody was missing or unheard, after 4 s at most, in these scenes:

- A server that never had a hold was killed, and so was one whose last session had ended 12 s before.
- An agent with a session was stopped, also while the leader was killed or paused, and 300 ms from the nodes.
- An agent crashed and was restarted, also twice in a row. One was paused and resumed.
- All nodes were down for 13 s. All nodes and the agent were restarted together.

A stuck session kept its removal `unverified` in these:

- Its server was cut off for 14 s. Each node said so, and so did one that came back with an empty disk.
- Only what the server sent was held back. Its relays were killed. Its whole site was cut off, at 20 ms and at 300 ms.
- It was struck off, came back, and was cut off again. Its agent was stopped.
- An earlier agent of the same name was struck off.
- It began at version 12, and its agent was paused after the rise.

No write waited for a missing server. An agent of 0.3 closed its sessions before and after the rise. A first hold took 0.3 s with the leader paused, 0.1 s at 20 ms from the nodes, and 1.5 s at 300 ms, where later ones took 0.3 to 0.4 s.

As the manual says, a server stays missing if its agent crashes and comes back with an empty directory. So it does if it comes back as 0.3. And a restarted agent forgets earlier sessions: a paused guard with 4 open sockets then got `verified`, although no late byte passed.

## The guard

A WebSocket, an upload and two streamed replies carried a stamp every 2 ms. In 15 rounds no stamp from after the receipt passed, either way. The guard and the agent were each paused, killed and stopped, alone and together. The node was restarted, and access was given again while the guard was paused.

Some 75 odd requests went to a mock: paths, fragments, capitals, doubled and conflicting lengths, trailers, `Expect`, `HEAD`, `CONNECT`, HTTP/1.0, pipelines of several people, refused and false upgrades, and headers like the subject's. These oddities remain:

- An application that leaves a body unread, and also ignores `Connection: close`, takes that body for an unchecked request. The client does not get its reply.
- `admin%20` and `admin.` take the wide route and not that of `admin`, which matters if the application trims them. Mended since.
- A guard that gets SIGTERM can exit before it has confirmed its sessions. A removal just afterwards waited 1 s, and was `unverified`. Mended since.
- An upload that is cut sometimes gets a 502 first. Mended since.
- A client that half-closes after its request gets no reply.
- A reply in `Transfer-Encoding: gzip, chunked` loses that header, and one with over 100 headers becomes a 502. Now both do.

## `inforce hold`

A revocation left nothing running of a command that ignored SIGTERM, became a daemon, forked every 2 ms, or ended its main thread. Nothing worked on after a `verified` receipt when the hold, its group, its keeper or the agent was killed, or the keeper was paused. A paused `inforce hold` leaves its command running, and the receipt says `unconfirmed`.

## Not tried

A real front proxy or a third party's application behind the guard, Kubernetes, a revoked server certificate, and faults under load.

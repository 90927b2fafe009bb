# Naming the servers that have an old SDK

**Decision.** A region has a second name, a hard link, by which release 0.4 opens it. The agent watches its directory with inotify, and whoever opens the first name is an SDK of 0.3. The agent tells the nodes, and `status` and `doctor` name the server until that agent is restarted.

**Status: stands.**

## The problem

Release 0.4 mends filters and held sessions in the SDKs' own code. An SDK of 0.3 must keep working beside a new agent, so it cannot be refused, and it kept those bugs silently. It only maps a file, and never says a word to its agent. It may be another user's, in another container.

## Options

| option | verdict |
| --- | --- |
| Read `/proc/*/maps`. | The agent may not read other users' processes, and a sidecar sees none. |
| New SDKs take a lock on a byte. | That counts the new ones, and says nothing of the others. The writer's lock also covers the whole file. |
| New SDKs send a header with each hold. | It misses every application that only has filters. An SDK that holds has the region open anyway. |
| A second name, with opens counted against closes. | It would clear itself once the application is upgraded. But inotify merges equal events that follow each other, and workers open a new region all at once. The count would reach zero too early, which is the silence that we set out to end. |
| **A second name, and a sighting that stands.** | Chosen. It errs only towards an alarm, which a restart of the agent clears. |

The sighting could travel with the leases, but a cache's health and a relay's survey are structs that 0.3 reads, so that takes two new messages on the busiest links. The agent instead dials each node every 1 to 2 minutes, and a node keeps the word in memory. By arithmetic, 10,000 such servers cost a node 110 handshakes a second.

The real `inforce check` of 0.3 had its server named, and that of 0.4 did not.

## What it does not cover

- Any other program that opens the first name, such as `cp`, counts too.
- A Rust program of 0.3 that takes holds and opens no cache is not seen.
- An agent that cannot have an inotify instance, of which a user gets 128 by default, logs a warning and sees nothing.

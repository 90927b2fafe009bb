# Turns as datagrams

**Decision.** Turns go through the link's TLS, and through nothing else. For a while a turn and its answer went as one UDP datagram each, sealed with keys from that link. They were part of its one ordered stream, and TLS carried whatever was large, late or blocked.

**Status: removed**, since they shortened no wait between machines. [The patch](attempts/datagrams.patch) has the code and its tests.

## The problem

A cache wakes cold, so a turn costs about as much as the pages that it touches. A profile of 1,200 agents showed no function of the product above 2% of the machine, and waking other threads at 10%.
TCP and rustls are much of that code, and TCP resends a lost turn only after 20 ms, which is nearly a lease.

## What it gained on one machine

[The beat's entry](the-beat.md) has the method. Waits are p50/p99 in ms, and cores are those of nodes and agents.

| rounds | TLS | UDP |
| --- | --- | --- |
| spread over 18 ms | 29.8/77, 8.6 + 8.5 | 28.0/56, 8.3 + 7.5 |
| on a beat of 10 ms | 38.5/56, 8.0 + 11.4 | 26.1/50, 7.7 + 10.2 |

So an agent saves about a tenth, which matters most where the machine is nearly full. A probe had promised over a quarter. With no loss, up to 0.8% of turns were sent twice on a new fleet, and about 0.1% later.
An agent's turn still takes about 90 µs, half of it in the kernel, and applying a range still allocates.

## Why it went

A probe between machines had taken 40% off the median, and we meant to keep datagrams only if that held for the product. These are storms of 2,400 agents [on 32 machines](runs/tree-on-machines.md#with-the-beat-and-datagrams), in runs that did not alternate.

| turns go by | p50/p99 in each run | agents' cores | turns |
| --- | --- | --- | --- |
| UDP | 103/391, 73/128, 83/121 | 44 to 50 | 7 million |
| TLS | 68/135, 68/124, 67/116, 73/131, 64/124 | 55 to 57 | 9 million |

- **No wait was shorter, and no turn cheaper.** We had guessed that lost packets and cold code set the wait. There a write waited for whichever machine its host had stalled, and 10 to 13% of the datagrams were sent again through TLS.
- **No fault test covered them.** `verify` strikes links through proxies, and a link behind a proxy kept to TLS. So most turns took a path that it never cut or delayed.
- **They cost much to own:** a cipher of our own assembling, a second way to order a stream, and ephemeral UDP ports in every firewall.

We gave up the tenth on one machine. They may deserve another try on a network that loses packets between hosts that never stall, which we have not timed.

## Choices

| question | chosen | the other way |
| --- | --- | --- |
| Who sees to loss and order? | The link. Both ends count the stream's bytes, so the rules see what they did before. | The rules survive loss, but only by a move to another relay, or after 250 ms. |
| Who keeps a timer? | The relay. A cache sends a datagram only to answer one, and repeats its answer when the turn is repeated. | A timer in each cache adds to every turn. |
| How does a turn go again? | Through TLS, which has congestion control and is known to work. | Datagrams would need their own backoff. |
| Which sockets? | One for each of a relay's threads, on any port. | One for each link, on the TCP port, suits firewalls. But it doubles the descriptors, and older kernels search such sockets one by one. |
| Through NAT or a proxy? | No. Each end compares the address that the other sees. | Datagrams would go around a proxy that an operator, or a test, has put there. |
| Which cipher? | ChaCha20-Poly1305. | AES-GCM would need new keys within a link's life. |

So servers that reach their relay through a Kubernetes service's virtual address kept to TLS. We did not try `sendmmsg`.

## Fine points of release 0.4

- **The key.** Datagrams go to the UDP port that has the links' number. All who may read a server's region share its key. A datagram that is not authentic gets no reply.

# Direct links: what `roster` and `drain` wait for

**Decision.** A change of roster or a drain relies on a node only if every cache has a link of its own to that node. A lease from the node is not
enough, because it may have been relayed.

**Status: stands.**

## The problem

The commands used to compare how many caches held each node's leases. With a fixed length, a cache asks each node directly, so a lease
proved a link. Adaptive leases are relayed by the feeder (N5), and a cache then holds leases from nodes that it cannot reach.

[The review of a6aca4c](review-of-a6aca4c.md) cut 2 servers off from 3 spare nodes, and ran `roster replace` 3 times with default flags. Every command succeeded.
The last one took away the last node that the servers could reach, and both refused every check. `add`, `remove` and `drain` use the same
function, and had the same flaw. A test covered the case, but like nearly all cluster tests it fixed the lease at 1 s.

## The options

We built only the last one. The others were rejected by reasoning, and have no figures.

| option | verdict |
| --- | --- |
| Count the leases that were asked for directly | While the feed brings leases, a cache asks a node directly only every 10 s, for a lease of about 100 ms. The count would nearly always be 0. |
| Count open connections | A dead server's connection stays open for 30 s, and would make up for a live server that has none. |
| Have the nodes probe every link when a command runs | It would notice a silent cut at once. But it needs a new message and a flag in the gossip, and a cut just after the command is as harmful as one just before. |
| **Count the leaseholders whose own link has carried a request within 12 s** | The keepalive exists already, and a cache asks as soon as a link opens, so a healthy command waits no longer. |

A node notes each direct request in the cache's record, and forgets it when that link ends. The gossip carries 2 counts: the caches that
hold the node's leases, and those of them that are linked. The first count, at a majority of nodes, is the size of the fleet. A command may rely on a node once its second count reaches that size.

## A wrong guess, and what is left

- The first draft counted the caches that hold a lease at that instant. But a command looks every 20 ms for up to 10 minutes, and an adaptive lease lapses in
  any short pause. One pause of the unlinked server would have shrunk the fleet, and let the command through. So a cache counts for 2 s after its last lease.
  The price is that a command waits for up to 2 s longer just after a server has crashed.
- A link that has been silently cut for less than 12 s may still count.
- A server that is dead, frozen or suppressed for over 2 s is not waited for, so nothing checks that it will reach the new nodes when it returns.
- The nodes exchange counts, not names, so the command cannot say which server is missing. That server's log does.

# A server that has spent its allowance for downloads can take over 5 s to answer again

State: open.

**How it showed.** In virtual time, a server's 8 private caches have each missed 100 MiB, and their links to one node keep breaking for 30 s. Once the network is sound they need 17 s to catch up, where promise 18 allows 5 s. They refuse meanwhile, and give no stale answer.
This had been written down as a limit, but promise 18 makes no such exception.

**Cause.** A node sends each server 8 GiB at once, and then 36 MiB a second for all its caches together, so that one server cannot take the bandwidth that all others need. Broken links and repeated loads count, since a node cannot tell them from an attack.
[An earlier fix](far_behind_server_answers_late.md) keeps a reserve that brings one cache back in time, and so an agent. It does not stretch to many private caches, nor to a snapshot while earlier ones are unpaid.

**Fix.** None has been built. No fixed rate would do: whatever it is, enough caches need more than 5 s of it, and a larger reserve only puts that off.
A node could let a server exceed its rate while nobody else needs the bandwidth. But a node does not know its bandwidth, and a hostile server would then keep it writing snapshots without pause, which [the limit](../../SECURITY.md) is there to prevent.

**Test.** `known_issue_8_private_caches_catch_up_late_once_broken_links_have_spent_the_allowance`, in `node/src/feed/pieces.rs`, is expected to fail.

# A node that had missed an election suppressed servers that had never failed

State: mended.

**How it showed.** Of 5 nodes, the leader and one more were frozen while the others went on, and woke when those had died. Until a majority had a leader again, healthy servers gave `suppressed` as their reason for refusing. No answer was stale.

**Cause.** A node credits a report only as far as it matches its own log (H1), and so not at all if it is from a later leader's era. Each cache seemed stuck where the node had last heard it, and those that seemed to trail the rest were late for ever.
The node withheld their leases, although they were ahead of it.

**Fix.** While most of the servers that a node hears report an era that it does not know, its policy judges those by the positions that they report. One server's claim changes nothing, unless the node hears no other. Floors and vouches still count only what matches.

**Test.** Its tests went with suppression, which [the lease tree](../lease-tree.md) does without, so the bug cannot recur.

**Cost.** None is known.

**Review.** In virtual time, a server that invents an era gains nothing over one that is simply stuck. By reading, floors and vouches do not use the reported position.
If most servers lie so, they keep their leases, and N2 bounds each write's wait by 2 s. They could do as much before, by reporting a slow gain.

# The running hash covers eras, not entries

**Decision.** The hash that identifies a log's history moves on only when its author changes, that is, with each new leader or restart of the leader.
The stretch that one author writes is an *era*. A cache can thus check any position against its own history, at about 12 bytes for each range.

**Status: stands.**

## The problem

After a restore, or with a checkpoint from another cluster, two logs have the same positions and
different contents. H1 therefore has floors and reports carry the log's running hash. But a cache does
not visit every position: a range takes it from 1,000 to 21,000 in one step, and another node's floor may
be 7,312. To check that floor it needs the hash there.

## The options

1. **A hash for each position, on the wire.** Eight bytes a position. A burst of 20,000 single
   requests must cost under 8 bytes a revocation in all, so this alone would spend the budget.
2. **The cache hashes each position's delta itself.** Then deltas cannot be merged and sorted, which is
   where both the small encoding and the quick apply come from.
3. **A random id for the cluster.** Cheap, and catches a restore. It misses all disks being rolled back
   together, when the id stays and the positions are written again.
4. **Hash only where logs can part.** One life of one leader writes at most one entry at each position
   in a term. So if two logs agree up to the start of a stretch by one author, they agree throughout it.
   The leader stamps its random life on what it appends; the hash moves on only when the author changes;
   and entries that the consensus engine writes by itself are hashed by content.

We took the fourth. It distinguishes the same logs as a hash of every entry would, given honest
members. A range carries one era as a rule, about 12 bytes whatever it holds, and a party keeps the last
256, so it can check a mark from long ago. None of this was measured against the others: the first two
fail by arithmetic. The simulation rolls histories back to test it.

## A wrong guess

The first idea was that term and index are enough, as they are within Raft. They are not across a
rollback, because terms are then used again. Hence the life.

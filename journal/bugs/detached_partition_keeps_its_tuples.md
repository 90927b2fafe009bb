# A detached partition kept its tuples

State: mended.

**How it showed.** A file mapped each partition of a rota. One was detached, the wait succeeded, and its nurses kept their access.

**Cause.** The table still had its name and its rows, and a feed that starts cannot know that it was ever a partition.

**Fix.** The file must say so, with `partition_of`, or the partition is refused. Its rows then give tuples only while it is attached.

**Test.** `a_partition_gives_tuples_only_while_it_is_attached`.

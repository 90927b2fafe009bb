# After a restore or a forced `init` that is dated too early, servers follow old nodes that return

State: open.

**How it showed.** A review of the fixes to [a restore](restore_after_wrong_clock.md) and to [`init`](init_after_wrong_clock.md) found it by reading, and a test of the protocol shows it. It has not been run on real processes since those fixes.
A server takes the new history for an earlier one, and refuses. If a majority of the old nodes then returns, the server answers from the old history, and allows what the new one has revoked. That breaks promise 2.

It takes all of these:

- The new history does not descend from the old one. So it comes from `init --force`, or from a backup that is older than the old history's founding.
- Most clocks were ahead at the old founding, or behind at the new one, by more than the time between the two.
- No refusing server had reached the new nodes when the command ran, or the old history's date is over a year ahead.
- The old nodes run again, although they were to be stopped for good.

**Cause.** Only their dates order two such histories. A founding goes above the generations that servers have reported, but neither command waits for a server, and a report that comes later changes nothing.
To a cache, the new nodes then look just like old ones that have returned, which it must ignore.

**What was tried.** The two fixes above narrowed it to this case. No fix for the rest has been built. These have only been thought about:

- The commands could wait for servers to report. That does not help if the servers are down, or do not list the new nodes yet.
- `release` could refuse while a server reports a later generation. That gives servers more time, but `init` has no release, and a server that lies could hold up a recovery.
- A cache could answer from neither history once a majority has vouched for one that it cannot place by descent. Old nodes that return after a sound restore would then stop servers that never knew them, which [they must not](../../docs/backups.md#restoring).
  The cache would also have to remember the conflict across a restart, and its checkpoint has no place for that.

**How to avoid it.** Keep the old nodes stopped for good, and check the clocks before either command. If a server's log says that it ignores the new nodes, stop it, delete its checkpoint, and start it again with only the new nodes on its list.

**Test.** The protocol's `known_issue_a_cache_follows_old_nodes_that_return_after_a_misdated_restore` is expected to fail. It is given the two dates, so it shows what a cache does with them, and not how a founding comes by them.
`old_nodes_that_return_after_a_restore_get_no_answer_from_a_cache_that_heard_the_new` is the same scene with the dates in order, and passes.

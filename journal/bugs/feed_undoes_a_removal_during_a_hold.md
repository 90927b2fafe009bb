# During a hold, a running feed undoes root's removals at once, and can keep the release from passing

State: open. No test shows it yet. It is new, and comes from [another fix](replay_overrules_a_running_feed.md).

**How it showed.** An independent tester of that fix ran a feed with the root token while a restored cluster was held.

- An offboarded person whose rows remained had her tuples back within a second. `release` was then refused, even with `--accept-doubts`, and each `revoke_all` that it advised was undone again. That showed in 4 runs of 4.
- Root's deletion of a source's tuple was `verified`, and was undone 0.7 s later. A plain `release` passed. That showed in 2 runs of 2. Before, the deletion lasted until the feed's next start.

**Cause.** Every request of a hold ends the feeds' claims, so the feed starts again and writes whatever its rows give.

**Why the fix stays.** Without it, a tuple whose row is gone gives access for good while waits succeed. With it, only a tuple whose row exists comes back, and the stuck release is a refusal that ends once the rows are deleted.

**Likely fix.** End the claims once, at the release, and let the release wait for each source, which would also mend [the feed's lost revocations](release_outruns_the_feed.md). A hold's removal of a source's tuple should be `unverified`.

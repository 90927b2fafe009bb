# After a commit, a relationship goes back to the first filter that its session had

State: open. No test shows it yet.

**How it showed.** An independent tester of [the fix for commits](commit_drops_a_loaders_filter.md) loaded one relationship twice in one `Session`, with a filter in `and_`. The second load rightly hid the charts that had been revoked, and a commit brought them back. That showed in 2 runs of 2, with `selectinload`, `joinedload` and `subqueryload`.

**Cause.** The options that first loaded an object override the newer filter that `_sqlalchemy_lazy.py` remembers. Clearing them made it go away.

**Fix.** None yet.

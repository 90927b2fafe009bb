# An agent that started while its seeds' names did not resolve stayed with the old cluster

State: mended.

**How it showed.** This was found by reading. The host names in `--node` are [moved to another cluster](repointed_host_keeps_old_cluster.md), and the agent is restarted while the lookups fail or take over 1 s. It answers from the old cluster until its next start.

**Cause.** A name that did not resolve cast no doubt on the checkpoint.

**Fix.** If no seed resolves, the checkpoint is in doubt (C9). One seed that resolves is enough to show where the list leads, so a retired name does no harm.

**Test.** `a_checkpoint_is_in_doubt_if_no_seed_resolves`, in `inforce-cache`.

**Cost.** An agent none of whose `--node` names resolves refuses after a restart until one does, although its checkpoint may know other addresses.

**Review.** A second reader saw the test fail without the fix, and judged the cost by reading. Where the roster has host names too, an agent that starts while lookups fail could reach no node before either.
So only a cluster whose seeds are names and whose roster has numeric addresses pays, and one numeric seed avoids that. The doubt ends by itself once a lookup succeeds.

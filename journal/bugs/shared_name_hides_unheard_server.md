# A revocation succeeded while a frozen server had not heard, if another of its name had

State: open, in part.

**How it showed.** An independent tester of certificates gave two servers one name, as the chart's pods have, and froze one. `cert revoke-relay` exited with 0.

**Cause.** The command struck a name off its list once any cache of that name had the revocation.

**Fix.** A name has heard only if every cache that the status lists under it has. The latest status that lists the name decides.

We first thought of remembering the most caches that any status had listed under a name. But a revoked relay's caches reload under new incarnations just then, and would have been counted twice.

**Test.** `a_name_that_two_servers_share_has_heard_only_once_both_have`.

**Cost.** A private cache that was killed stays listed for a while, and the command then exits with 3 until it is gone.

**What remains.** Nobody can know how many copies of a certificate there are. A server that no relay lists any more is hidden by another of its name.

## Still open: a new agent hides the silent one

**How it shows.** An independent tester of sessions and certificates tried the fix. One of two servers with one name is frozen or cut off, a third of that name starts, as a new pod does, and a relay is revoked. The status lists the silent one as behind when `revoke-relay` begins. The command exits with 0 after 2.2 s, although that server runs on and has not heard. It did so in 3 runs of 3, with 1 node and with 3. Without the newcomer it exits with 3.

**Cause.** `mark_replaced` in [replaced_agents.rs](../../crates/protocol/src/relay/replaced_agents.rs) takes a silent agent off the status 2 s after another of its name has arrived. Its comment says that nothing is decided by this, but the command now decides by that list. `Revocation::note` in [hearing.rs](../../crates/cli/src/commands/cert/hearing.rs) judges each status afresh, so the name has heard as soon as the silent one is unlisted.

**Likely fix.** It is not enough for the command to remember whom it saw behind, since a later command never sees that server. The relays would have to keep reporting a replaced agent. They cannot tell it from a dead one, so the command would then exit with 3 for a while after each crash of a pod. No fix has been tried.

**Test.** `known_issue_a_new_agent_hides_a_silent_server_of_its_name`.

# A restarted agent skipped the roll call, and allowed what a restore had revoked

State: mended.

**How it showed.** An independent tester of leases stalled an agent while it read its checkpoint, restored a backup onto spares, revoked a grant there, and let the old nodes run again. The server allowed that grant for 0.9 to 1.6 s. A virtual machine that was paused between two agents did the same.

**Cause.** An agent skipped the roll call if the last region's lapse was under 3 s old. That lapse is moved forward so that checks go on waiting, and a paused machine's clock stands still.

**Fix.** [Every start calls the roll](../every-start-calls-the-roll.md).

**Test.** `so_does_an_agent_whose_predecessor_had_a_lease_a_moment_ago`, in the topic `absences`.

**Cost.** In a restart, checks wait 250 ms more if a member is silent, and 3 s more if a listed node that is no member is.

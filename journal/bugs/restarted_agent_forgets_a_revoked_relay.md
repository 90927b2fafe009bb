# An agent that restarted accepted a certificate that it had heard to be revoked

State: mended.

**How it showed.** An independent tester of certificates revoked a relay that was down, and the command exited with 0. The node went down, the agent restarted, and it then accepted that certificate at the relay's address. The handshake was shown, and a thief could have gone on to feed it.

**Cause.** An agent's only lasting copy of the revocations was in its checkpoint, which is written when enough has changed. One special case made a checkpoint due, for a relay that the agent had met.

**Fix.** An agent keeps the revoked certificates in a file of their own, as a node does and with the same code. It writes the file as soon as it hears, and reads it before it dials anybody. The special case is deleted.

The node used to write a draft, sync it and rename it. An agent that was killed during that sync would have lost the news, and the command can return sooner than a sync does. Since the list only grows, it is now written in place, which a killed process cannot take back.

**Test.** `an_agent_that_has_heard_of_a_revocation_knows_it_after_a_crash_with_nobody_to_ask`.

**Cost.** One small write and sync on each server for each revocation. The cache does not wait for it, since a hung disk must not stop a server. So a power cut in those milliseconds can still lose it. A relay has no disk, and forgets until it has the state again.

# An invalid creation of an inactive user locks nobody out

State: **open**.

**How it showed.** An independent tester of the clients and connectors sent `POST /Users` with `active: false` and a malformed email, for a name that had grants. It got a 400, and she kept her access. The same body in a PUT locks her out, since [the removals in a request apply even if the rest is invalid](../../docs/scim.md#when-a-request-fails). This is a bug only if a creation as inactive counts as a removal.

**Cause**, by reading. `Revision::of_document` in `crates/scim/src/revision/read.rs` and `Operation::removals` give no removals for a creation, which has no user to apply them to.

**Likely fix.** If the `userName` is readable and is no other user's, deactivate that name, and still reply 400.

**Test.** `known_issue_an_invalid_creation_of_an_inactive_user_locks_nobody_out`.

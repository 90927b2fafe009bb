# An administrator can stay locked out although her user is active

State: open.

**How it shows.** An independent tester of the fixes got a 403 in three ways. `Bo` is appointed with `--user bo`, and the provider renames `bo`. Or she is appointed under her `externalId`, is deactivated, and root takes her out of `scim/deactivated`. Or she is reactivated with a new `externalId`. The first came with [the spellings of one person](../people.md), and 0.2 has the others.

**Cause.** The old name's deactivation now reaches her spelling, and `Directory::locks_out` tests that name although she is stated to be another. In the others, only the present `externalId` is activated, and only while the user is deactivated.

**Fix.** None has been tried.

**Test.** None.

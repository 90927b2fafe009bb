# Removals from a user who was deactivated by hand are `unverified`

State: open.

**How it showed.** An independent tester joined a user whom no provider manages to `scim/deactivated`. A later `revoke` or `revoke-all` of her is in force, but exits with 3 and says that it reached nobody. `suspend` is the way to lock such a user out.

**Cause.** A receipt takes every deactivated name that is no user of the provider's for one that a rename or a deletion has given up.

**Fix.** None was built. Counting only [people](../people.md) as given up would trade this alarm for a false `verified`, since a provider can also rename a name that is compared byte for byte. Telling the two apart takes a lasting record of who deactivated the name, which earlier releases did not keep.

**Test.** The ledger's `known_issue_a_deactivation_by_hand_spoils_later_removals`.

# Removals from a user who was deactivated by hand were `unverified`

State: mended.

**How it showed.** An independent tester joined a user whom no provider manages to `scim/deactivated`. A later `revoke` or `revoke-all` of her is in force, but exits with 3 and says that it reached nobody. `suspend` is the way to lock such a user out.

**Cause.** A receipt takes every deactivated name that is no user of the provider's for one that a rename or a deletion has given up.

**Fix.** The nodes remember a name that is no [person's](../people.md), and that held something when it was deactivated. It stays somebody's until a provider renames or deletes its user. Counting only people as given up would have traded this alarm for a false `verified`, since a provider can also rename a name that is compared byte for byte.

**Test.** The ledger's `a_deactivation_by_hand_spoils_no_later_removal`, and the state's `a_name_that_was_deactivated_by_hand_is_given_up_once_a_provider_has_renamed_its_user`.

**Cost.** A name that an earlier release or a staged request deactivated still counts as given up. Repeating its `join` in a small request mends that.

# After a restore, a provider's group could put people under a name that had gone elsewhere

State: mended.

**How it showed.** Independent testing of a1a4c50e listed it from the manual's limits. A restore loses a group's rename or deletion, and root repeats the changes by hand. If another group has the old name by then, the provider's next member of the first group gets the second one's access.

**Cause.** The directory recognised a user's repeated rename by her deactivation. A group's had only a `revoke_all`, which an administrator also uses on a group that stays.

**Fix.** A group's rename or deletion now ends with a `leave` of `scim/adoptable` under the old name, which changes nothing. When root repeats both, the directory forgets the group, and the provider gets a 404. Changes that 0.1 or 0.2 recorded lack that `leave`, so add it when you repeat one of those.

**Test.** `after_a_restore_and_a_replay_by_hand_a_group_puts_nobody_under_a_name_that_it_gave_up`, in the crate `scim`.

# An appointment that only took rights away could be refused

State: mended.

**How it showed.** An unidentified administrator had `change` and `provision`, and was in a group. Appointing her with `provision` alone was refused, so she kept `change`. Any such appointment was also refused after 100,000 changes of rights within an hour.

**Cause.** [A name that is in a group cannot be made a provider](provider_is_trapped_in_a_group.md), and she would have looked like one. Only dismissals and revocations passed a full table of idempotency keys.

**Fix.** An appointment that leaves somebody with fewer rights, and says nothing of who they are, passes both. She does not become the provider by it: while she is in a group, her first write to the directory is refused, and so is `--outside-directory`.

**Test.** `a_member_of_a_group_can_be_left_with_only_provision_and_does_not_become_the_provider_by_that` in `crates/node`, and `a_full_table_of_keys_refuses_no_appointment_that_only_takes_rights_away` in `crates/rights`.

**Cost.** None.

**Review.** By reading, no such appointment adds a right or says who somebody is, and an equal one does not pass for it. It can leave a person with only `provision`, but she then acts as the provider only with a token from root, outside every group, and as its only holder. Nothing was found.

# Lock-outs of invented names took the state past its ceiling, and stopped a server

State: mended.

**How it showed.** An administrator with `change` suspended 100,000 invented names, and took the state to 105 MB under a ceiling of 48. A server with 64 MB refused every check, even after her dismissal.

**Cause.** A full state took any lock-out or block. A provider could do the same by creating and deleting users.

**Fix.** In a full state, each administrator with `change` has a reserve of 1 MB a day for them. Suspending or deactivating a known name needs none of it, and root has no limit. A provider can bring no name that a full state does not know.
The deactivations of users who are in the directory already still apply, and the directory's own limit bounds what they add.

**Test.** `a_full_state_takes_lock_outs_of_invented_names_only_from_a_reserve_or_from_root` and `a_provider_brings_no_unknown_name_to_a_full_state`.

**Cost.** While the state is full, blocks and lock-outs of unknown names beyond the reserve need root, and a provider cannot create a user who holds nothing yet.

**Review.** By reading, no removal needs the reserve, and nor does suspending a known subject, user or administrator. What a provider could still add [was mended later](deactivations_outgrow_the_ceiling.md).

# An administrator could make the directory forget her, so that her deactivation got a 404

State: mended.

**How it showed.** In one request, an administrator with `change` offboarded and deactivated herself, and undid both. When she was fired, the provider's deactivation and deletion got a 404, which providers take for done. She kept her access and her rights.

**Cause.** The directory forgets a user whose deletion or rename is repeated by hand after a restore. It recognised that by three changes, whoever sent them.

**Fix.** Only root's changes make it forget a user. Keeping the forgotten id, so that a deactivation still reaches the name, was rejected: the name may be somebody else's by then, and a provider that looks the user up first would still get a 404.

A second way was found by reading. An accomplice could join her to `scim/deactivated` and take her out again. She then showed as inactive, so a provider that sends only what differs would never have deactivated her. Undoing such a join now undoes what it showed.

**Test.** `a_deactivation_by_hand_no_longer_shows_once_it_is_undone_by_hand` in `crates/scim/tests/scim/locks.rs`, and `only_root_makes_the_directory_forget_a_user` in `crates/state/src/trust_tests.rs`.

**Cost.** Changes that a restore lost must be repeated with the root token, as the runbook now says. Snapshots have a new format.

**Review.** By reading, only root can make the directory forget anybody. The second way was still open to an administrator who was appointed under her `externalId`, and needed no accomplice: see [that page](locked_out_admin_acts_under_her_sub.md).

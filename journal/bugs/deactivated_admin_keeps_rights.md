# An administrator who was appointed under her `sub` kept her rights after her deactivation

State: mended earlier.

**How it showed.** With the default name claim, an administrator whose deactivation had got a 200 undid it and granted herself a chart.

**Cause.** A lock-out went only by the user's `userName`.

**Fix.** A deactivation or a deletion also locks out the administrator whose name is the user's `externalId`. One gap was left, and is closed now: somebody who was appointed under that id after the deactivation had rights. Such an appointment is refused.

If the name claim holds neither attribute, nothing that the provider sends says who the administrator is, so [her appointment must](unrelated_sub_escapes_deactivation.md).

**Test.** `a_deactivated_users_external_id_has_no_rights_whether_appointed_before_or_after` in `crates/state/src/trust_tests.rs`.

**Review.** The provider's own deactivation and deletion held, by reading, also with a change of `externalId` in the same request. But on a real node such an administrator [ended her own suspension, and hid from her deactivation](locked_out_admin_acts_under_her_sub.md), which is mended.

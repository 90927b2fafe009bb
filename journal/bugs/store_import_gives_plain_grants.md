# Importing one store's export gave people unrelated grants

State: mended.

**How it showed.** An independent tester of clients and connectors found it at `1ba67a3f`. The export had Mal's membership of `group/admins`. In the new cluster that group could read the payroll, and so now could he. In the same cluster, the import undid his removal by the provider.

**Cause.** A bound store's export has the memberships through which its blocks may reach somebody. They are plain joins.

**Fix.** The import does not begin if a join is new, and any fact of the cluster mentions its group, or the audit trail shows that the group has lost a member. An application's rows may still name such a group. A first version asked only for its plain grants, and an independent tester got access through another bound store, and through a suspended group. Exporting tombstones instead would grant nothing, but the copy would lose its groups' access, and a tombstone cannot be written where the provider has already sent the membership.

**Tests.** The cluster's `a_stores_export_gives_nobody_the_grants_of_a_group` and `an_old_export_of_a_store_brings_back_no_removed_membership`.

**Cost.** One question for each group, and a search of the whole trail for each that is not in use. The import fails while the trail lacks a segment. A store must be imported before the plain grants of its groups, or after their members.

**What remains.** A removal that has been trimmed from the trail is forgotten, which by default takes over 366 days.

# The audit trail does not show an excuse

State: open.

**How it shows.** A developer found it among the threat model's limits. An operator's `excuse --force` can drop acknowledged revocations, and no entry of the trail says that a node was excused, or by whom.

**Cause.** The trail is made from the log, and `excuse` acts where there is no working log. So does `init`.

**Why it is open.** The nodes would have to keep the operator's name until they have a leader, and then log a new kind of entry. That changes formats on disk, and was not tried.

**Test.** `known_issue_an_excuse_is_not_in_the_audit_trail`, in the cluster's `disks::histories`.

# A dismissed administrator and a revoked server were served while a restored cluster was held

State: mended.

**How it showed.** In the case `dismissed_admin_acts_while_held`, an administrator whose dismissal the restore had lost exported every grant, lifted a suspension and granted herself a chart. In the case `revoked_server_loads_while_held`, a revoked server loaded the whole state.

**Cause.** A hold stopped only checks.

**Fix.** While the cluster is held, only root may read or act. Others may still send `suspend` and `revoke_all` without preconditions, and the provider may delete or deactivate a user. No other removal counts as a lock-out, since it can end a block. Changes are judged at their own position. No server gets a snapshot, a range or a certificate.

**Test.** The cluster test `holds::a_held_cluster_obeys_only_root_besides_lock_outs_and_feeds_no_server`.
It fails with each of 5 parts of the hold switched off in turn: those for reads, writes, acts, SCIM and the feed.

**Cost.** Servers load the state only after the release, so they refuse for that much longer, and during the hold their reason is that of a cache which is loading, and not `held`. The archiver, the provider's other requests and other administrators get a 503 until the release.

**Review.** By reading, neither `suspend`, `revoke_all` nor the deletion of a user gives anybody access. `during_a_hold_a_provider_locks_users_out_and_lets_nobody_back_in` and `a_held_cluster_gives_no_server_a_certificate`, in `inforce-node`, are new, and found no bug. A provider that reads a user before it deactivates her gets a 503 for that read, since a dismissed administrator could otherwise read the directory. docs/backups.md now says what to do about that.

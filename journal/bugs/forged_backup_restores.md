# Whoever could write to the directory of backups decided what a restore granted

State: mended.

**How it showed.** A backup of another cluster, made under another authority, was put in the place of the real one. `restore` exited with 0, and its author was allowed, and was an operator.

**Cause.** Backups and the archive had checksums, but no key.

**Fix.** A node signs the BLAKE3 hash of each backup and of each batch of the archive, with the key of its certificate. `restore` demands a node's certificate under the operator's `ca.pem` that is not in `crl.pem`. It checks a private copy of the backup, so that the file cannot change afterwards. A certificate's dates are not judged, since only the signer could say when it signed. `--signed-by` names another authority.

**Test.** `tests/signatures.rs` of `inforce-link`, `a_replay_stops_before_a_record_that_no_node_has_signed` in `inforce-archive`, and the cluster test `holds::a_backup_that_no_node_of_the_authority_has_signed_is_not_restored`.

**Cost.** The formats of backups and of the archive change, and older ones are refused. A record of the archive is about 75 bytes longer, and a replay checks one signature for each. A restore needs room for one more copy of the backup. A backup by a node that has been revoked since needs `--signed-by`.

**Review.** By reading only, a second reader found no way to have an unsigned or altered file believed. Any node of the same authority can sign, which SECURITY.md says: empty nodes know of nothing else that would name their cluster.

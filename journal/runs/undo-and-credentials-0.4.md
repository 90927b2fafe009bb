# Trying to break undos and revocations, for 0.4

A model that had written none of this code tested it on real processes, with a test build on a busy machine. Nothing was timed.

## Undos, against a twin

Each of 38 runs sent the same requests to two clusters of one node, but the mistakes to only one. That one was restored with `--replay --without`, and released. The run then compared the exports, the administrators and the provider's users and groups. It also ran `audit verify` and a backup, and looked for each old position with changes in the new trail.

| the mistake, and what followed | result |
| --- | --- |
| A revocation, a dismissal, or the deletion of a user, a tuple or a store. Then a real removal or block, which was refused. | **All 5 differed from the twin, and the release passed.** [Mended](../bugs/undo_revives_whom_a_refusal_left_in.md). |
| A rename. Then a suspension of the new name in small letters. | **The release passed.** The twin showed nothing, since the suspension missed there too. Mended with the above. |
| A rename of a user or a group. Then removals under the new name, another rename, or a rename back. | A doubt stopped the release. It did not if the new name was only a tuple's object, or the removal had the old name, and neither changed the outcome. |
| A deactivation, a member's removal or a `revoke-all`. Then the same removal in earnest. | held |
| The creation of a user, a model, a binding, an unbinding, a resumption, a group's suspension, a changed expiry. Then renames or removals. | held |
| An appointment, which its holder then used. | Her 3 requests were dropped and were doubts, also after a second restore. |
| A request of 30,001 changes. Then another, and 2 renames. | held |
| A grant. Then 240,000 changes, and a later backup in the same directory. | held |
| 3 among 30 random requests, with 5 seeds. | held |
| 4 of these with an archive of 0.3, and 2 whose node went from 0.3 to 0.4 after the first mistake. | held |
| `restore` was killed once the node was ready. | A repeat was refused until the node was emptied, and then held. |

No trail lost a position or failed to verify. Positions that were 0, negative, empty, too large, past the archive, or of a refused request or no request exited with 2. A position given twice, and that of a seal, were undone.

After two lost renames, `revoke` and `revoke-all` [hit the wrong holder of a name](../bugs/revocation_hits_another_holder_of_the_name.md), which is mended. `suspend` held. `apply --allow-edits` worked, and now has a test.

Not tried: an undo with a damaged archive, of a release, or on several nodes, and a kill during the replay itself.

## Credentials

| what was tried | result |
| --- | --- |
| `cert revoke` of an operator while 1 node of 3 was frozen or dead, also with `--publish` to another node. The nodes were of 0.4, and then of 0.3. | It exited with 3 and named the node. Once that was back it exited with 0, and with no node running with 75. |
| That certificate then tried to force an `excuse`, with that node and an emptied one. | refused |
| A forced `excuse` with a sound certificate. | It was in the trail, which verified, and still there after a backup and a restore. |
| `revoke-server` after `--until`, of an issued and of an enrolled server. | The server loaded nothing, and the release demanded a repeat. |
| `--without` the tokens of a server that had enrolled and was revoked later. | The server loaded nothing while a doubt kept the cluster held. |
| `--without` the revocation itself. | **The server loaded the state after the release.** [Mended](../bugs/undo_revives_whom_a_refusal_left_in.md). |

## A second reading of the changed tests

| test | as strict as before? |
| --- | --- |
| `a_later_rename_moves_what_its_old_name_holds_without_the_mistakes`, for 2 tests of repeated renames | Yes. It has both scenes and their assertions on access. Only the count of the deleted comparison's stops is gone. |
| `a_deletion_is_listed_if_damage_may_have_hit_the_rename_of_its_user`, and the unit tests of `left_out.rs` | The first is stricter, and the others are the same. |
| `a_request_stays_at_its_retry_however_many_others_run_out_and_never_apply` | Stricter: it must pass, with the entry that forgets. |
| `unheard_revocations`, the node that was down | It tests another promise: exit code 3, and a refusal after 0. The old test was expected to fail. |
| `unheard_revocations`, the lone agent | **No.** It demands only exit code 3 and the names, and starts no agent. The refusal by an agent that has heard is left to `site_operations`. The old test was expected to fail. |
| `unheard_revocations`, the restore | **Narrower.** It gives `restore` a list, only rehearses, and waits for the node to load. With no list and no archive, the certificate still works until its revocation is repeated, as the manual says. The old test was expected to fail. |
| `a_node_that_has_restarted_refuses_…` and `a_sites_servers_drop_what_a_revoked_relay_gave_them_…` | Yes. Only the exit code differs, and each still demands one code. |
| `an_excuse_is_in_the_audit_trail` | Stricter: it checks the record's fields, on the emptied node. |
| The simulation's `pauses` | Its checks are the same. Half of the reverts to an older image now have the new fault in place of the old, and the extra draw gives each seed another run. |

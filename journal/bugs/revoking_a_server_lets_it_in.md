# After a restore, revoking a server let its newer key in

State: mended.

**How it showed.** An independent tester of the operator's tools found it. Take a backup, revoke a server, enrol it again, and restore the backup. The newer key is then refused. `revoke-server` reported success, and that key worked from then on, even if it was the stolen one.

**Cause.** A server's generations were counted 0, 1, 2, and ending one began the next. The restored log was back at 0, so the command began generation 1, which the lost history had given out.

**Fix.** `revoke-server` now sets a floor: it ends every generation below the entry's time in milliseconds, and begins that one. So it begins none that a lost history has used. Entries of earlier releases count as before.

| option | verdict |
| --- | --- |
| End a few more generations each time | A lost history would have skipped just as many. |
| Send every server's keys to all members | It adds up to 100,000 entries to each change of the membership. |
| A random generation | A relay that has run through the restore keeps both histories' revocations, and could not tell which is the later. |
| **A floor by the time** | Chosen. It takes one place in the list, as before. |

`cert revoke` still ends only the generation of the certificate that it is given. Repeated after a restore, it lets in the key that followed the same command in the lost history.

**Test.** `revoking_a_server_lets_in_no_key_whose_enrolment_a_restore_has_lost`.

**Cost.** After a restore that has lost a `revoke-server`, the server must enrol again. If the lost history's clocks were ahead, a relay that ran through the restore goes by that history's floor until it is restarted.

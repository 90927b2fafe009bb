# A restore ignored all that the archive had in a later history

State: mended.

**How it showed.** An independent tester of the operator's tools ran an `excuse`, revoked a server, suspended Bo, and then undid a mistake from before the excuse. A plain `release` passed, Bo was in, and the revoked server loaded every permission.

**Cause.** A replay stops where another history begins. That was printed in the `GAP` line, and was no doubt. The same held after a skip, an earlier restore, damage, and a record that a since revoked node had signed.

**Fix.** What cannot be replayed is a doubt. `restore` also loads the newest backup in the directory, which the archiver takes at each gap, and replays the archive after it. That state's revoked certificates are carried, and [`release` judges by effect](../a-release-judges-by-effect.md). A gap that such a backup bridges within one history is no doubt, since its audit trail has all that was missed.

**Test.** `a_restore_carries_the_revocations_of_a_later_history_and_owes_it_its_lockouts`.

**Cost.** Such a restore loads one more state. An archive whose last record is torn now needs `--accept-doubts`. If the later backup has been deleted, its history's revoked certificates are not carried, and only the doubt remains.

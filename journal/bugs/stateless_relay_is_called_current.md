# `status` and `doctor` called a relay current although it had no state

State: mended.

**How it showed.** An independent tester of the operator's tools froze a site's relay through the second of two restores. It then knew of two histories and loaded neither, and a server beside it refused. Its row said `current`.

**Cause.** A relay that asks for no lease was taken to be idle, whatever it had reported.

**Fix.** A site's relay that has no lease, and has reported no position of this history, is shown as `lapsed`. The row does not say why. The advice to amend still comes only once a server has turned to the nodes.

**Test.** `a_sites_relay_that_has_none_of_this_history_is_not_current`, in the crate `node`.

**Cost.** A relay is shown as `lapsed` while it loads its first snapshot.

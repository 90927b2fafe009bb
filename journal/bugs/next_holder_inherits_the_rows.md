# The next holder of a deleted name got the access of the old rows

State: mended.

**How it showed.** An independent tester of the known issues had the provider delete Ana while a shift of hers was in a followed table, and create another Ana. The feed's next start gave the new one the old one's ward.

**Cause.** A deletion takes the tuples and cannot reach the rows. Creating the name again lifts its deactivation, which was all that kept those from counting.

**Fix.** The provider gets a 409 for a name that was deleted or renamed, of a user or a group, while a source has a tuple that can grant by it, or the ledger has a note of one. Handing the name over ends that. [The design](../offboarding-beside-a-source.md) says why it is a refusal.

**Test.** `a_name_passes_to_nobody_while_its_last_holders_rows_give_access`.

**Cost.** Somebody who is taken on again, or renamed back, must wait until the rows under that name are deleted or handed over, even if they are her own.

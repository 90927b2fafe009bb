# A provider's rename lifted blocks that an application's rows supply

State: mended.

**How it showed.** An independent tester of clients found it. A row's column blocked a user and a group. The provider renamed both, and the user and the group's member could read the row.

**Cause.** A rename moves the access and the stored blocks. The rows still have the old name, and no node can see them.

**Fix.** If a supplied relation can block users, a renamed user is suspended, unless only her case has changed. If one can block groups, a renamed group's members keep tombstones under the old name. Refusing the rename would stop the provider for good, and a chain of former names would slow every check that has links.

**Test.** `a_rename_lifts_no_block_that_a_row_has`, in the state.

**Cost.** In such a cluster every renamed user is locked out until an administrator resumes her. [Whoever joins the renamed group later](old_group_name_spares_newcomers.md) needed a fix of its own.

# A migration stopped a live store of the same name

State: mended.

**How it showed.** An independent tester of clients migrated a store called `hospital` into a cluster that had one. The command exited with 0, and every check and write by that name was then a 409.

**Cause.** The command always allowed a namesake.

**Fix.** It refuses a name that is taken. OpenFGA's names need not be unique, so `--name` gives another.

**Test.** `a_copy_does_not_take_the_name_of_a_store_that_is_in_use`.

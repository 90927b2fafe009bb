# Renaming a patient lifted the blocks that she had put on others

State: mended.

**How it showed.** An independent tester of clients had the model `treats but not blocked from patient`, with each chart's patient in its row. The provider renamed the patient, and a nurse whom she had blocked could read her chart.

**Cause.** A rename moves the tuples on a name, and the rows still have the old one. [Only a group](rename_lifts_block_on_rows.md) left tombstones of those behind.

**Fix.** A user does too, wherever a supplied relation leads to users and can deny.

**Test.** `a_rename_lifts_no_block_that_a_patient_has_put_on_others`, in the state.

**Cost.** The old name's next holder inherits those blocks, until an administrator deletes the tombstones.

# A removal was verified while an application's rows still gave the access

State: mended.

**How it showed.** Independent testing of a1a4c50e found it twice. With `chart#author` supplied, `revoke-all` was verified, and the author still read her chart. With `chart#ward` supplied, leaving a ward was verified, and the nurse still read one of its charts, whose patient she treated.

**Cause.** A receipt followed only stored tuples, and so took a supplied relation to be empty.

**Fix.** From each relation that has moved, the receipt goes on through the model to the rows. It works out which of the model's leaves the user's remaining tuples, or any row, could satisfy, and evaluates the rules with those unknown. Only a certain denial is verified. Otherwise `unseen` names the relation. A `revoke_all` is unverified if rows can give anything to its subject, unless she is locked out.

**Test.** `a_change_on_a_ward_is_verified_exactly_if_no_row_of_that_ward_can_let_her_in` and the 2 tests after it, in the ledger's `blind_spots.rs`. The oracle's stores have no supplied relations.

**Cost.** A nurse who leaves one ward and stays in another is unverified, since a row may link to both.

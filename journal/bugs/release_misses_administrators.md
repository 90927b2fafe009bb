# A release gave administrators back what the latest state had taken from them

State: mended.

**How it showed.** An independent tester of restores found it in the release that judges by effect. Each of three things was left out, a plain `release` passed, and a token worked again: an appointment as another user, which had ended the token; an appointment that tied an administrator to a user, who was then deactivated; and the deletion of an administrator's user, whose name a new hire then took.

**Cause.** Facts were compared by effect, but administrators still by the form of the acts. Of an appointment only the rights were read, and nothing asked who was locked out.

**Fix.** One rule, in `release/standing.rs`. The restore compares its administrators with the latest state's. An appointment or an unexpired token that the latest state lacks is noted as a dismissal or a revocation. Those whom it locks out are noted by name, and the release asks whether each is locked out or dismissed, in whatever way. The notes are ordinary entries, so there is no new format. The left-out acts are still noted too, since only they show a token's successor, or a loss of rights.

**Test.** `by_effect_a_token_that_a_reappointment_has_ended_is_owed`, `by_effect_an_administrator_who_was_tied_to_a_leaver_is_owed` and `by_effect_an_administrator_whose_user_was_deleted_and_replaced_is_owed`, in `crates/cli/tests/cluster/undoing/releasing.rs`. Without the fix the release passed in each.

**Cost.** An administrator whom root means to let back in during the hold is a doubt. By reading, a left-out tie to a user who is not locked out raises none, and an undo with `--without` makes no such comparison, since it replays the later acts.

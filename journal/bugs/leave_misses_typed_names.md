# A `leave` under typed names was verified, and left the member in the group

State: mended.

**How it showed.** In a bound store, deleting `user:ana member group:nurses` was refused with the advice to use `leave`. Then `leave user:ana group:nurses` exited with 0, and she was still a member.

**Cause.** Memberships take names as they are spelled, and the receipt looked only at those. The refusal did not give the plain names.

**Fix.** A `leave` or an `unset_parent` is `unverified` if the member is still in the group, or the resource under the parent, under any other combination of spellings. The refusal names the subjects to use. A `join` of typed names still makes just that membership, and has no verdict to spoil, since it is no removal.

**Test.** `a_leave_is_not_verified_while_the_membership_stays_under_other_spellings`, in the ledger. The oracle now holds every `leave` to this.

**Review.** By reading, the other spellings spoil a verdict only if the state has such a membership or link, or the search runs out of steps. The oracle holds each verdict to that on new seeds.

# `suspend ana` was verified while a grant to `user:ana` still worked

State: mended.

**How it showed.** `inforce permissions ana` listed the grants of both spellings. After `suspend ana` had exited with 0, it still listed those of `user:ana`.

**Cause.** A plain name does not cover its typed spelling, and the receipt did not look at that one. The same went for `revoke_all` and `revoke`.

**Fix.** The receipt judges each of them under the other spellings too, and gives a grant that remains in `still_allowed`. The suspension of a plain group is `unverified` if the typed spelling has members of its own.

**Test.** `a_removal_is_not_verified_while_the_other_spelling_keeps_the_access`, in the ledger. The oracle now holds those changes to this.

**Cost.** The receipt of a revocation looks up 2 more names. Whoever uses the 2 spellings for different things gets a warning, and the exit code 3.

**Review.** By reading, a finding needs a grant or a member that the other spelling really has. The oracle agrees on new seeds.

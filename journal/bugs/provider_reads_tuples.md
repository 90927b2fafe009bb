# A refused rename told the identity provider one of the person's tuples

State: mended.

**How it showed.** A provider without `read` renamed a doctor to a name with a space, and was told whom she treats.

**Cause.** The error quoted the tuple that could not move.

**Fix.** It only says what is wrong with the name.

**Test.** The cluster test `no_rename_and_no_offboarding_by_the_provider_lifts_a_block` demands that the error quotes no tuple.

**Review.** By reading, the error for a tuple that cannot move is given no tuple. It still tells the provider that the person has one.

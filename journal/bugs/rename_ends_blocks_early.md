# While the leader's clock was seconds ahead, a rename ended grants and blocks early

State: mended.

**How it showed.** On 3 real nodes, the leader's clock was 4 s ahead. The provider renamed a user who had a grant and a block with 3.5 s left. Under her new name a server at once denied by the grant, and allowed what the block forbade.
That broke promise 15, by up to 5 s.

**Cause.** A rename writes the user's grants and tuples again, with their expiries, and one that is written after its time counts as ended. [Other writes](skew_of_two_ends_grants_early.md) judge that by the time that a majority's clocks have reached. A provider's still went by the leader's stamp.

**Fix.** A provider's requests go by the majority's time too.

**Test.** `nor_does_a_rename_which_writes_the_grant_again` in `inforce-node`.

**Review.** By reading, a rename now uses the same time as any other write. If that is unknown, it ends nothing, and servers refuse what is overdue. An older entry could replay differently, so the formats of the log and of the archive were raised.

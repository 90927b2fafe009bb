# A tuple that was past its time could still make a check an error

State: mended.

**How it showed.** By reading, and then on a cache's copy of a ledger. A block with a condition was overdue to expire, and a check gave no value for that condition. The check failed as `missing_parameter`, which is final, so no client retried it and no neighbour was asked. Without the block it is allowed. Promise 15 says that such a check is refused as `expiry_overdue`.

**Cause.** Rule C8 evaluated a call again only if it had answers.

**Fix.** A call that has none, and has read an overdue edge, is also evaluated again without such edges. Its error stands only if it is the same.

**Test.** `relations::conditions::a_condition_that_fails_on_an_overdue_tuple_is_blamed_on_the_expiry` in `inforce-ledger`.

**Cost.** Such a call is evaluated twice. A call that has answers pays nothing.

**Review.** By reading only, a second reader found nothing. The second evaluation can only turn one error into another, and never gives an answer.

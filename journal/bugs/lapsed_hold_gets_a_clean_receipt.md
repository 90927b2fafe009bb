# A receipt does not mention an open session whose hold had lapsed

State: open.

**How it shows.** An independent tester of the core kept the nodes from a majority for 1.6 s, which ends every hold. One application was stuck, and closed nothing. A later revocation of its user was `verified`, with no word of that session.

**Cause.** By reading, a server forgets an unconfirmed hold for which no write is to blame.

**Fix.** None has been tried.

**Test.** None.

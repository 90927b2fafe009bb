# The repeat of a deletion was confirmed while the feed was down

State: mended in the manual, for programs that follow it.

**How it showed.** An independent tester of connectors let a `remote_apply` deletion hang on a feed that was down, and restarted PostgreSQL. The application ran the transaction again. Its `COMMIT` returned at once, and the nurse still got in.

**Cause.** The repeat deleted no row, and PostgreSQL waits for no standby after a transaction that has written nothing. The feed has no part in that.

**Fix.** The manual has each transaction that opts in write a message into the log.

**Test.** `a_repeated_transaction_that_finds_no_row_waits_if_it_follows_the_manual`, which fails without that statement.

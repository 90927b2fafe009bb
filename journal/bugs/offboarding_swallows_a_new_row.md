# After an offboarding, a new row gave nothing although its wait succeeded

State: mended.

**How it showed.** An independent tester of clients and connectors offboarded Ana, resumed her, and replaced her old shift with a new one on the same ward. The wait succeeded with no bad row, and she was denied until the feed's next start.

**Cause.** The feed wrote only the tuples that differed from its own copy, which knew nothing of the offboarding.

**Fix.** It writes every tuple that a new row gives. An update that changes no mapped column touches none.

**Test.** `a_new_row_gives_a_tuple_that_an_offboarding_has_taken`.

**Cost.** A transaction that empties a table and fills it with the same rows now writes them all, where it wrote none. They are in the audit trail, and later commits wait behind them.

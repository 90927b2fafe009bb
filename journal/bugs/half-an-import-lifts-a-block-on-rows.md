# Half an import lifted a block on access that comes from a link

State: mended.

**How it showed.** An independent tester of the clients copied a store with `reader: author but not blocked`, whose authors are supplied by the application. The import was killed before its 60,000 blocks. The copy then allowed 60 of 60 blocked authors.

**Cause.** An export puts the blocks before the stored tuples that grant. But a store answers from its first model on, and a link grants with no stored tuple. By reading, a contextual tuple does too, and `store migrate` has the same gap.

**Fix.** A copy is closed by its second line and opened by its last, and so is a migration. A closed store has a flag in its entry, by which no model answers a check, a plan or a list. Only a store with no model can be closed, so closing takes no access away. An export of a store that can have no block is as it was.

No order of the lines would have helped: a block needs its model, and a link counts even before its relation is supplied. Stand-in models would have stayed in the copy's history, and denied where they should refuse.

**Test.** `half_a_copy_lifts_no_block_on_access_that_comes_from_a_link`, in the ledger, restarts the copy after each line.

**Cost.** Two new changes, `close_store` and `open_store`. A copy answers nothing until its import has ended. A file that 0.2 exported has neither line. A question about the past goes by the tuples of that time, as it does for any time at which servers refused.

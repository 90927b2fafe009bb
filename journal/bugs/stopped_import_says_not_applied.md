# An import that stopped said that nothing was applied

State: mended.

**How it showed.** With 20,000 grants in force, the command exited with 2 and gave the outcome `not_applied`.

**Cause.** The exit code and the outcome were those of the last batch alone.

**Fix.** Once it has sent a batch, an import that stops exits with 1 or 75, and gives no outcome but `unknown`.

**Test.** `import::an_import_that_stops_does_not_say_that_nothing_was_applied`.

**Review.** Nothing was found by reading, and the tests pass with fixed leases.

# An import granted the half row at which an export broke off

State: mended.

**How it showed.** In `export | import -`, the old node died. The import exited with 0, and granted `larkspur/north/ward` in place of a chart below it.

**Cause.** A pipe hides the exit code, and the last row of a CSV file needs no line break.

**Fix.** An export that fails ends its output with a NUL, which no row or change can hold. One that is killed cannot, so an import also refuses a pipe whose last line has no line break. An export of changes has a last line, without which it is refused.

**Test.** `import::half_a_row_from_an_export_that_broke_off_is_never_imported`.

**Cost.** Input from a pipe must end with a line break. A file need not.

**Review.** Two cases remained. `export > FILE` that was killed, or filled its disk, left half a row that an import took. And a pipe whose export was killed between rows was imported in part, with exit code 0.
Now a file's first byte is a NUL until the rest is synced, and each write to a pipe is atomic and stops just before a line break. The tests are `import::a_file_whose_export_was_killed_is_not_imported` and `import::a_pipe_whose_export_was_killed_between_rows_is_not_imported`, and both failed before.
Real exports of 100,000 grants were refused after SIGKILL and after a limit on the file's size. The cost is a write for each 4 KiB, and one sync. A CSV file that something else cuts is [a limit](../../docs/limits.md#tools).

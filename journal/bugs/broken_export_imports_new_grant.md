# An import granted the half row at which an export broke off

State: mended.

**How it showed.** In `export | import -`, the old node died. The import exited with 0, and granted `larkspur/north/ward` in place of a chart below it.

**Cause.** A pipe hides the exit code, and the last row of a CSV file needs no line break.

**Fix.** An export that fails ends its output with a NUL, which no row or change can hold. One that is killed cannot, so an import also refuses a pipe whose last line has no line break. An export of changes has a last line, without which it is refused.

**Test.** `import::half_a_row_from_an_export_that_broke_off_is_never_imported`.

**Cost.** Input from a pipe must end with a line break. A file need not.

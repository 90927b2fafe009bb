# A result that could not be printed changed the exit code

State: mended.

**How it showed.** With its output on a full disk, an allowed or refused check exited with 1, which means denied, and so did a grant that was in force.

**Cause.** The failure to print was reported as a failure of the command.

**Fix.** A check, and a command whose change is in force, warn on standard error and keep their exit code.

**Test.** `command_line::output_that_cannot_be_written_changes_no_exit_code`.

**Review.** Nothing was found by reading, and the tests pass with fixed leases.

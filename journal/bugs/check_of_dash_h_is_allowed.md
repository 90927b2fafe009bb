# `inforce check mallory read -h` exited with 0, which means allowed

State: mended.

**How it showed.** A script that passed on the name `-h` or `--help` got 0 from `check`, and from a `revoke` that revoked nothing.

**Cause.** The parser prints the help and exits with 0 wherever it meets that flag.

**Fix.** Help beside any other argument is wrong usage, and exits with 2. The documents show `--`. A command of one name whose only argument is `-h` was [mended later](help_passes_for_success.md).

**Test.** `command_line::a_name_that_looks_like_a_request_for_help_does_not_exit_with_0`.

**Cost.** `--help` can no longer be added to the end of a whole command.

**Review.** `--help`, `-V`, `--version`, `--json` and `--stdin` in place of a name all made `check` exit with 2.

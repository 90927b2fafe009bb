# A command whose only argument was a name such as -h exited with 0

State: mended.

**How it showed.** The manual listed it as a limit. With the cluster in a variable, a script's `inforce suspend "$name"` printed help for the name `-h`, and reported success.

**Cause.** Help was refused beside other arguments, but taken at its word alone.

**Fix.** If the line would be a whole command to a cluster with that word as a name, the help is printed and the exit code is 2. Without a cluster, or with too few names, no script can have meant a change, and help exits with 0 as usual.

**Test.** The cluster's `a_name_that_looks_like_a_request_for_help_does_not_exit_with_0`.

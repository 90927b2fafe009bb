# A held script's job was killed without SIGTERM

State: mended. No release had it.

**How it showed.** The independent testers of the core and of clients each held a script that has a trap. Its job got only SIGKILL.

**Cause.** `inforce hold` signalled only its own children, and a shell runs its trap only once its job has ended.

**Fix.** SIGTERM goes to every process below it. What those start afterwards is left alone until SIGKILL, since it may be their way of tidying up.

**Test.** `a_job_of_a_shell_that_has_a_trap_is_asked_to_end`.

# A signal parted a command from its hold

State: mended. No release had it.

**How it showed.** An independent tester of clients sent `inforce hold` SIGUSR1. It died, and its command ran on after a `verified` revocation.

**Cause.** It caught only SIGINT, SIGQUIT, SIGTERM and SIGHUP.

**Fix.** It passes SIGUSR1 and SIGUSR2 on, and ends the session on the other signals that would kill it. SIGKILL and a crash still leave the command running. The kernel's signal at a parent's death would reach only the command itself, and setting it needs `unsafe`.

**Test.** `no_ordinary_signal_parts_a_command_from_its_hold`.

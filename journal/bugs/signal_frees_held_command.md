# A signal parted a command from its hold

State: mended. No release had it.

**How it showed.** An independent tester of clients sent `inforce hold` SIGUSR1. It died, and its command ran on after a `verified` revocation.

**Cause.** It caught only SIGINT, SIGQUIT, SIGTERM and SIGHUP.

**Fix.** It passes SIGUSR1 and SIGUSR2 on, and ends the session on the other signals that would kill it. SIGKILL and a crash have [a page of their own](killed_hold_leaves_command.md).

**Test.** `no_ordinary_signal_parts_a_command_from_its_hold`.

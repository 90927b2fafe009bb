# A node or an agent could end without logging why

State: mended.

**How it showed.** In 1 of 3 runs with monotonic clocks that ran 60 times as fast, a frozen leader died and logged nothing. Its exit status was not recorded, and 5 further runs did not repeat it, so that death has no proven cause.
The kernel's log shows no crash and no lack of memory. The likeliest cause is SIGHUP, which the kernel sends to a group with a frozen process when its shell ends: only the runs that were detached from their shell were clean.

**Cause.** A reading of every way out found these silent ones:

- SIGHUP, SIGUSR1 and SIGUSR2 ended a member at once, and so did SIGXFSZ an agent.
- A stop by SIGTERM or SIGINT logged nothing.
- The queue of log lines is flushed at every exit and panic. But if it was full, the error or the panic's message was dropped like any other line.

**Fix.** Members log and ignore the first three signals, both kinds catch SIGXFSZ, and a stop names its signal. Before a fatal message is queued, a backlog that is not written within 0.5 s is dropped and counted.
SIGKILL and a crash of the process can still leave no line. A node's next start says that the last run ended abruptly.

**Test.** `no_signal_that_operators_send_ends_a_member_without_a_word`, `the_reason_for_an_exit_is_not_dropped_behind_a_backlog`, and `the_message_of_a_panic_is_not_dropped_behind_a_backlog`.

**Cost.** Closing its terminal no longer stops a node or an agent. With a stalled standard error, an exit takes 0.5 s longer.

**Review.** A second reader added SIGXFSZ to the first test, and saw the first two fail without their fixes. By reading, the members that `inforce up` starts still end with it when its terminal closes.

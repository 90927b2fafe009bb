# A forced `init` that began as its nodes came up did not listen, and servers refused until a release

State: mended.

**How it showed.** On real processes, an `init --force` that was run as the nodes started took 10.5 s instead of 14.
With its first connection dropped, and a server that was 2 s late, the command succeeded, and that server refused every check. `status` asked for a release with `--other-nodes-are-stopped`. By reading, `restore` had the same fault.

**Cause.** The commands [listen for servers](two_foundings_replace_each_other.md) only if a node says that it takes the founding wait. A node that did not answer counted as one that skips it, and could still be up in time for the founding.

**Fix.** The founder must answer that question. If it takes the wait, every member must answer before the 4 s begin. Otherwise the command tries again, as it does for any node that is still starting.

**Test.** The log's `a_founder_that_missed_the_first_question_founds_nothing_unless_it_is_asked_again`.

**Cost.** None, since a founding already needed every member.

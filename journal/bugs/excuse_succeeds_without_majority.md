# `excuse` exited with 0 although the nodes went on waiting

State: mended.

**How it showed.** With 3 of 5 gone and one survivor emptied, it said that the nodes would go on. Just after a start it could also reach only one of two nodes, and the other waited for a second command.

**Cause.** Each node judged by its own log, and an empty log knows no voters. One acceptance outweighed every refusal, and a node that did not wait yet was not told.

**Fix.** The command judges by what the repairs have heard, needs an answer from every voter that remains, and tells every node that is repairing.

**Test.** `histories::an_excuse_is_refused_without_a_majority_…` and `histories::an_excuse_reaches_a_node_that_has_only_just_started` in `inforce-log`.

**Cost.** Every remaining voter must be named as a `--peer`.

**Review.** A second reader restarted and emptied a voter between two forced excuses, and found [a state with no way out](forced_excuses_never_end.md). By reading, a crash of the command or of a node during a forced excuse is mended by repeating the command.

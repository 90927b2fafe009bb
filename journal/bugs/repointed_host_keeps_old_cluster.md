# An agent whose seed's host name was moved to another cluster went on answering from the old one

State: mended.

**How it showed.** Staging and production had one authority and the same names for their nodes. The host name in `--node` was pointed at production, and the agent was restarted. It allowed what only staging had granted.

**Cause.** The flag's text was unchanged, so the checkpoint was trusted, and with it the addresses of staging's nodes.

**Fix.** The seeds that a checkpoint records include the addresses that their host names had at the start. A new address puts the checkpoint in doubt, as a new flag does (C9).

**Test.** `successors::an_agent_follows_the_host_name_that_it_was_given_to_another_cluster`, among the cluster tests.

**Cost.** A start waits up to 1 s for the lookups. After a seed's address has changed, one of the seeds must be up at the next start. A start at which no name resolves had [a bug of its own](unresolved_seeds_keep_old_cluster.md).

**Review.** A second reader read the look-up and its cluster test, and ran neither. Nothing was found.

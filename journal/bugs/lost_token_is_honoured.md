# After a forced excuse, positions of the lost log counted in the new one

State: mended.

**How it showed.** A check that demanded the token of a lost revocation was allowed once the new log was as long (`lost_token_is_honoured`). The workers of an agent that had restarted during the outage refused as `behind` (`restarted_agent_strands_workers`).

**Cause.** The shortened log kept its origin.

**Fix.** A forced excuse founds a new history, with a new origin, as a skip does.

**Test.** The cluster test `disks::histories::a_forced_excuse_ends_the_old_tokens_…`.

**Cost.** Every version token from before a forced excuse is refused, even if nothing was lost.

**Review.** By reading, every forced excuse that founds a history changes the origin. But with two members dead [it could fail to found one](forced_excuses_never_end.md). An unforced excuse keeps the origin, which matters only beside an old disk that nothing shows.

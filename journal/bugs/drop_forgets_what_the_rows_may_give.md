# Dropping a source forgets what its rows must not give

State: open.

**How it showed.** An independent tester of the feed changed a source's tables as the manual says, with `source drop`. Before the feed was back, a provider made a new user with a deleted user's name, who inherited her rows. In another run the source had diverged, and the next feed applied all that had been held back. The drop warned of neither.

**Cause.** The ledger keeps the mark with the source, and drops the notes of taken tuples once their source is gone.

**Fix.** None yet. Both must outlast a drop, or there must be a way to change the tables without one.

**Test.** `known_issue_a_name_passes_on_while_its_source_is_dropped` and `known_issue_dropping_a_source_accepts_what_it_held_back`.

# Forty refused rows took a sound block with them

State: mended.

**How it showed.** An independent tester of clients and connectors committed 40 rows that misspelt a provider's group, and one sound bar. The wait succeeded, and the bar was not in force, after any retry or restart.

**Cause.** After 40 refusals the feed took every write that was left for refused. Each retry met the same 40 first.

**Fix.** Removals and blocks are sent before the rest, and the search among blocks has no limit. Writes that are left untried are kept apart, and the next retry begins with them. [The design](../parts-of-a-transaction.md) has the limits.

**Test.** `any_number_of_refused_rows_costs_no_sound_one`.

**Cost.** Each row that is refused for a cause of its own costs about one request when it is first seen, and later commits wait for those.

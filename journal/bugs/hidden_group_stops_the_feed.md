# One row that named a hidden group stopped a scoped feed for good

State: mended.

**How it showed.** An independent tester of clients and connectors bound a store to one prefix of groups, and committed a row with a group outside it. The feed started again for ever, and no later deletion came into force.

**Cause.** The nodes refuse that tuple with a 403, which the feed took to be about itself.

**Fix.** A 403 that names one of the request's writes makes that a bad row. One that names the advance, or nothing, still ends the run.

**Test.** `a_row_beyond_the_feeds_scope_is_a_bad_row`.

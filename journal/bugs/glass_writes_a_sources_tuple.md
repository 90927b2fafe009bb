# Breaking the glass wrote a tuple of a source

State: mended.

**How it showed.** An independent tester of clients and connectors broke the glass through a relation that a source owned. Nobody could end that access early, and the feed's next start ended it without a word.

**Cause.** Breaking the glass is an act, and only writes were held to the rules of sources.

**Fix.** From the fifth edition on, its tuple is held to them too. The refusal says to use a relation that is for emergencies.

**Test.** `breaking_the_glass_writes_no_tuple_of_a_source`.

**Cost.** Whoever broke the glass through such a relation must add one for emergencies before the upgrade.

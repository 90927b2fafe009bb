# A deactivation missed the lower case of a name with an ß

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. After `Jana.Weiß` was deactivated, `jana.weiß` kept what `user:*` gives. Greek and Turkish names did the same.

**Cause.** The deactivation took the folded name, `jana.weiss`, which is not always the lower case.

**Fix.** [One rule](../people.md) now makes whatever denies a provider's user reach all her spellings. The check folds the name that it is asked.

**Test.** `a_deactivation_reaches_spellings_that_no_fact_mentions`, in the state.

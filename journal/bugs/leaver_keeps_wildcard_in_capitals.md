# A wildcard admitted a leaver who was checked in capitals

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. After `Ana` was deactivated or deleted, `user:ANA` kept what `user:*` gives. The manual had called that a limit.

**Cause.** A deactivation listed the spellings that facts mentioned, and a check of any other found no lock-out.

**Fix.** [One rule](../people.md) now makes whatever denies a provider's user reach all her spellings.

**Test.** `a_deactivation_reaches_spellings_that_no_fact_mentions`, in the state. The oracle asks each check in capitals too.

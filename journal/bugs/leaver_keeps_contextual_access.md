# A contextual tuple admitted a leaver under another spelling

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. An application brought a leaver's team as a contextual tuple, with her name as she had typed it, and the agent and the node both allowed.

**Cause.** No fact mentioned that spelling, so no deactivation had reached it.

**Fix.** [One rule](../people.md) now makes whatever denies a provider's user reach all her spellings. A name that only the check brings is listed as a spelling for that check.

**Test.** `a_deactivation_reaches_spellings_that_no_fact_mentions`, in the state.

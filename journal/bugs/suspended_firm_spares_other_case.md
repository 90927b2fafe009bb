# Suspending a firm spared a member's other spelling

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. The provider had `Pat.Lowe` in the firm, and her own grant was to `pat.lowe`. The suspension was verified, and she was still allowed.

**Cause.** Only the provider's spelling joins a group, and a check walked up from the spelling that it was asked.

**Fix.** [One rule](../people.md) now makes whatever denies a provider's user reach all her spellings. The walk starts from each of them.

**Test.** `a_suspension_of_any_spelling_or_of_its_group_reaches_them_all`, in the state.

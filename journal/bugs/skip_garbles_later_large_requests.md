# After a skip, later large requests applied to other people

State: mended.

**How it showed.** Independent testing of `a1a4c50e` skipped a rename that had brought a new name. Of 20 nurses in a later staged request, 18 got another's chart, and offboarded contractors were back.

**Cause.** A stage's pieces know names by their ids, and its commit carries a verdict. A skip leaves an entry out, so later names get other ids, and nothing told the plans.

**Fix.** From a skipped entry on, no piece, search or verdict is used. Each request is judged again and applied whole from its staged bytes. [The decision](../plans-after-a-skip.md) says at which entry, and what remains.
The same look found a second loss: an offboarding that had been cheap could run out of fuel once the skipped entry no longer did its work.

Our first fix passed its own tests and failed the case that had shown the bug. There the skipped entry was itself a commit, so its stage stayed open and every later one was ignored.

**Test.** The 8 tests of `skips` in `inforce-state`. All but `an_abandoned_request_stays_out`, which guards the fix itself, fail without it.

**Cost.** A skip applies each later large request in one piece, while the node serves nobody.

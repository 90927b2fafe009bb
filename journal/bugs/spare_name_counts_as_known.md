# `unknown_subject` let a name pass whose last fact had gone

State: mended.

**How it showed.** Independent testing of a1a4c50e suspected it by reading, and a test of the state machine confirmed it. A misspelt name lost its only grant while some large request was staged, and a `suspend` of it then passed the safeguard. Receipts go by facts, and were right.

**Cause.** The safeguard took any stored name for known. A name stays stored while a stage keeps its id, and until the sweep has dropped the facts that a commit or a large removal has ended.

**Fix.** While there is a stage or anything to sweep, the safeguard looks for a fact that mentions the name.

**Test.** The state's `a_name_is_unknown_from_when_its_last_fact_goes_although_a_stage_or_the_sweep_keeps_it`.

**Cost.** At those times, a guarded lock-out of a group that holds nothing itself waits for the reverse index to catch up.

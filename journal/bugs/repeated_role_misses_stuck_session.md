# A repeated change to a role was verified beside the session that it had left open

State: mended.

**How it showed.** An independent tester of the core dropped an action from a role while a server was frozen, and repeated that after 2 s, as the manual advises. The repeat was `verified`, although the server had reported a session that would not close.

**Cause.** A change to the rules names nobody, so it answered for nobody's leftovers (L7). The same held for a model, an unbinding and the deletion of a store.

**Fix.** Every change that alters the rules answers for all leftovers, as the removal of a link does.

**Test.** The cluster's `a_repeat_counts_the_stuck_session_although_it_does_not_spell_its_subject`. The oracle no longer excuses such changes.

**Cost.** While any session is stuck, each such change is `unverified`, even one that only gives access.

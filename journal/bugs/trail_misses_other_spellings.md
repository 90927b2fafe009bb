# The trail and a watch miss a lock-out's other spellings

State: open.

**How it showed.** An independent tester of the operator's tools suspended `ana`, a provider's user who had a grant as `Ana`. Servers denied both, and an export suspended both. But a watch named only `ana`, so a mirror went on allowing `Ana`, and a search for `Ana` lacked what had locked her out. A mirror that began during the suspension kept `Ana` suspended after it.

**Cause.** A lock-out reaches a person's other spellings when a check is made. That is no fact, so no entry has it among its effects. A search compared bytes.

**Fix, in part.** A search for a person also covers her name in lower case, and in each case that a fact mentions now. It still misses any other case whose last fact has gone, since a segment's filter holds only exact names. A watch is unchanged: entries would have to record who is a person, or each lock-out that follows from that.

**Test.** In the cluster tests `other_spellings::`, `a_search_for_a_person_finds_the_lockouts_of_her_other_spellings` shows the fix. `known_issue_a_search_misses_a_spelling_that_no_fact_mentions_any_more` and `known_issue_a_watch_names_only_the_spelling_that_was_suspended` show the rest.

**Cost.** A search for a person probes each segment's filter for each spelling.

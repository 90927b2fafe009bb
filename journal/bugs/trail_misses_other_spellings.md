# A watch misses a lock-out's other spellings

State: open.

**How it showed.** An independent tester of the operator's tools suspended `ana`, a provider's user who had a grant as `Ana`. Servers denied both, and an export suspended both. But a watch named only `ana`, so a mirror went on allowing `Ana`, and a search for `Ana` lacked what had locked her out. A mirror that began during the suspension kept `Ana` suspended after it.

**Cause.** A lock-out reaches a person's other spellings when a check is made. That is no fact, so no entry has it among its effects. A search compared bytes.

**Fix, in part.** A search for a person matches every name that folds as hers does, and a segment's filter now has the folded spelling of each subject too. The filters that earlier releases sealed are asked for the spellings that facts mention, and in their time no lock-out reached another.

A watch is unchanged. Its entries would need an effect for each spelling whose lock-out begins or ends, also through a group. One suspension of a firm would then walk all its members while it holds the log, and a mirror would take the effects for facts that it could resume. A mirror can instead compare a provider's users without regard to case.

**Test.** In the cluster tests `other_spellings::`, `a_search_for_a_person_finds_the_lockouts_of_her_other_spellings` and `a_search_finds_a_spelling_that_no_fact_mentions_any_more` show the fix, as does the trail's `a_search_for_a_person_finds_any_spelling_in_a_sealed_segment`. `known_issue_a_watch_names_only_the_spelling_that_was_suspended` shows the rest.

**Cost.** Volumes have the format 5, whose filter takes 3 more bytes for each subject with a capital.

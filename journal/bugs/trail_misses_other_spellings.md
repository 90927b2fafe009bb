# A watch missed a lock-out's other spellings

State: mended.

**How it showed.** An independent tester of the operator's tools suspended `ana`, a provider's user who had a grant as `Ana`. Servers denied both, and an export suspended both. But a watch named only `ana`, so a mirror went on allowing `Ana`, and a search for `Ana` lacked what had locked her out. A mirror that began during the suspension kept `Ana` suspended after it.

**Cause.** A lock-out reaches a person's other spellings when a check is made. That is no fact, so no entry has it among its effects. A search compared bytes.

**Fix.** A search for a person matches every name that folds as hers does, and a segment's filter now has the folded spelling of each subject too. The filters that earlier releases sealed are asked for the spellings that facts mention, and in their time no lock-out reached another.

A mirror is now told who the people are, which is all that it lacked. An export lists them with `add_people`, and no longer suspends their other spellings. The entry that makes somebody one has the effect `person`.

An effect for each spelling whose lock-out begins or ends could not name them all. One suspension of a firm would also walk all its members while it holds the log.

**Test.** In the cluster tests `other_spellings::`, `a_search_for_a_person_finds_the_lockouts_of_her_other_spellings` and `a_search_finds_a_spelling_that_no_fact_mentions_any_more` show the fix, as does the trail's `a_search_for_a_person_finds_any_spelling_in_a_sealed_segment`. `an_export_and_its_watch_say_whose_lockouts_reach_every_spelling` shows the rest.

**Cost.** Volumes have the format 5, whose filter takes 3 more bytes for each subject with a capital. Once a provider has sent a user, an export is in JSON, as it was from the first deactivation on.

# A store could not be copied if one person's blocks had different conditions

State: mended.

**How it showed.** An independent tester of clients blocked a provider's user from one chart twice, as `user:Ana` and as `user:ANA`, with different contexts. The export succeeded. The import stopped with a conflict, and left half a store, which gave nobody access.

**Cause.** The new cluster did not know that the spellings were one person, so a copy repeated each block for each spelling. But a user, a relation and an object have one tuple, with one condition. For the same reason a copy [allowed spellings that it had not listed](plan_misses_a_spelling.md).

**Fix.** A store's copy says who the people are, in `add_people` changes, and repeats no block. That change is refused for a name that a provider's request would not make a person, such as another case of a group's.

**Test.** `a_copy_holds_a_persons_blocks_that_have_different_conditions`, in the cluster tests `other_spellings::`. In the state, `a_copy_denies_the_spellings_that_its_source_denies` and `no_copy_makes_one_person_of_a_user_and_a_group`.

**Cost.** A new change, which nothing undoes. The export of a store that can have blocks names every user, since any of them could be in a link.

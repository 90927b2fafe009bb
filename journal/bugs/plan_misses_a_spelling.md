# A filter could select a row whose block names another spelling

State: mended.

**How it showed.** An independent tester of the fixes had a provider's user `ana`, a grant to `ANA`, and a row whose supplied block names `ANA`. On a server that was scoped to the store, the check denied the row and the filter selected it.

**Cause.** A check folds the name that it is given, but a plan lists spellings. It lacks those that the server has no fact about, other than the provider's and the lower case. ListUsers and a store's copy go by such a list too.

**Fix.** The list of a person's own name carries `any_case`, which means all that folds as she does. It is never merged with other ids, which still go by their bytes. [A store's copy](export_cannot_be_imported.md) is exact.

- SQL compares the column in small letters, by no locale, which settles every value in ASCII. In any other value, a recursive query replaces each character that folds into a part of her name. It runs only if the value has no other characters. PostgreSQL does this on escaped bytes, so a database that is not in UTF-8 gets no character that it lacks.
- No replacement can reorder accents, or drop a dot only above an `i`. So accents that share a letter of her name count as one, and a name with an `i` loses all dots above. That can only leave a row out.
- Cerbos's form is an error, unless the column is no text or the name has only one spelling.
- ListUsers names such people in `excluded_in_any_case`.

| option | why not |
| --- | --- |
| List the likely spellings, and lower A to Z. | This was the first fix. It missed `ИВан`, and in Cerbos's form any mixed case. |
| List every spelling. | A name of 17 letters has more than a filter may. |
| The database's own `lower`. | SQLite's knows only ASCII, and PostgreSQL's goes by the locale. Neither takes `ß` for `ss`. |
| Leave out each row whose block is not ASCII, or in Cerbos's form each that has a block. | Charts that block somebody else would vanish from her list without a word. |
| Give Cerbos's form a second attribute, for the folded value. | An adapter that takes an unmapped attribute for null would list every row. |

**Test.** In the ledger, `a_filter_excludes_mixed_case_beyond_ascii`, `a_filter_excludes_the_rows_that_block_a_spelling_which_no_fact_mentions` and `only_a_persons_own_name_is_excluded_in_any_case`. The model's `filter::folding::` tries every character, and every order of 4 among 13 awkward ones. `test_a_row_that_blocks_a_person_in_any_case_is_left_out` holds the query to checks on both databases, through each adapter. `test_the_form_of_cerbos_is_refused_if_a_row_may_block_another_spelling` shows the error.

**Cost.** Such a list takes 5 parameters, and a pattern's match for each row that blocks somebody. An application whose rows block a provider's users cannot use Cerbos's form. PostgreSQL charges the recursive query to every row, which sets off its JIT. A tester of the fix counted among 400,000 rows in 174 to 253 ms, against 27 ms before and 55 ms with `jit = off`.

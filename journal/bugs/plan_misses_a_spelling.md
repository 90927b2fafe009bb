# A filter can select a row whose block names another spelling

State: open.

**How it shows.** An independent tester of the fixes had a provider's user `ana`, a grant to `ANA`, and a row whose supplied block names `ANA`. On a server that was scoped to the store, the check denied the row and the filter selected it.

**Cause.** A check folds the name that it is given, but a plan lists spellings. It lacks those that the server has no fact about, other than the provider's and the lower case. ListUsers and a store's copy go by such a list too.

**Fix, in part.** The list of a person's own name carries `any_case`, and SQL then compares it with the column in small letters, by no locale. It is never merged with other ids, which still go by their bytes. The list also has her name in small letters, in capitals and with a capital to each word, composed and not. [A store's copy](export_cannot_be_imported.md) is now exact.

**What remains.** A row is missed if its letters beyond ASCII are in some other case, as in `ИВан`, and in Cerbos's form if any are. `excluded_users` names the person, but not every spelling.

| option | why not |
| --- | --- |
| List every spelling. | A name of 17 letters has more than a filter may. |
| The database's own `lower`. | SQLite's knows only ASCII, and PostgreSQL's goes by the locale. Neither takes `ß` for `ss`. |
| A `replace` for each letter that folds into her name. | Nearly every name would bring `ı`, `ſ` or the kelvin sign into the query, which is an error in a database that is not in UTF-8. Cerbos's form has no such operator. |
| Refuse such plans. | No provider's user could list anything where rows can block. |

**Test.** In the ledger, `a_filter_excludes_the_rows_that_block_a_spelling_which_no_fact_mentions`, `only_a_persons_own_name_is_excluded_in_any_case` and `known_issue_a_filter_misses_mixed_case_beyond_ascii`. `test_a_row_that_blocks_a_person_in_any_case_is_left_out` runs the query on both databases, through each adapter.

**Cost.** One call of `lower` for each row that such a list tests.

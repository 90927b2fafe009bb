# ListUsers' `user:*` covers a spelling that checks deny

State: mended.

**How it showed.** An independent tester of clients blocked `Ana`, who had a second way in. `user:ana` was denied, but the list had `user:*` and no exclusion.

**Cause.** Other spellings are excluded only for a name that is itself denied.

**Fix.** For each listed person, the list also checks one spelling that no fact mentions. If that is denied, her folded name goes into `excluded_in_any_case`, and she stays listed herself.

**Test.** `a_lists_wildcard_stands_for_no_blocked_spelling_of_somebody_who_has_another_way_in` in the ledger's tests, and [the histories with odd names](../odd-names.md). The oracle had demanded the wrong list: that `excluded_in_any_case` has only names that are in `excluded`. It now asks its reference model about the name in capitals.

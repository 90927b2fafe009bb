# A filter can select a row whose block names another spelling

State: open.

**How it shows.** An independent tester of the fixes had a provider's user `ana`, a grant to `ANA`, and a row whose supplied block names `ANA`. On a server that was scoped to the store, the check denied the row and the filter selected it.

**Cause.** A check folds the name that it is given, but a plan lists spellings. It lacks those that the server has no fact about, other than the provider's and the lower case. ListUsers and a store's copy go by such a list too.

**Fix.** None has been tried. The query would have to fold the column as the directory does.

**Test.** None.

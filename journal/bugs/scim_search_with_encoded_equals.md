# A SCIM search whose `=` was encoded found everybody

State: mended.

**How it showed.** An independent tester of the fixes sent `Users?filter%3DuserName%20eq%20%22bo%22`, and got all users, with somebody else first.

**Cause.** That is one parameter with no value, and [any such was taken for Entra's flag](scim-search-ignores-its-filter.md).

**Fix.** Only a plain word can be a flag. Any other unknown parameter is a 400 unless there is a `filter`.

**Test.** `no_filter_is_ignored` in `crates/scim/tests/scim/searches.rs`.

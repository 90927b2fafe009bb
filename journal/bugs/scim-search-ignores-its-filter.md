# A SCIM search with `Filter` found everybody

State: mended.

**How it showed.** Independent testing of a1a4c50e looked one leaver up with a capital F, and got all users, with somebody else first. By reading, it also found that `eq` on an email missed another case beyond ASCII.

**Cause.** The parameters were read in one case, and all others were dropped. The index of emails folds only ASCII, while the comparison folds all of Unicode.

**Fix.** The names have no case, in a URL and in a body. With no filter, an unknown parameter that has a value is a 400, since it may be meant as one. Emails beyond ASCII have a second index. That is rebuilt at loading, because old log entries depend on the first, which is stored.

**Test.** `crates/scim/tests/scim/searches.rs`.

# Some requests and files of other people's software were misread, or refused

State: mended.

**How it showed.** An independent tester held the product to RFC 7644, AuthZEN 1.0 and files as tools save them.

| what was sent | what happened | what happens now |
| --- | --- | --- |
| a SCIM PUT with `active: null` | a 200, and the user stayed in | It deactivates, as removing `active` does. |
| `emails[type eq "work" and value ew "x"]` | a 400 | Any filter picks emails. |
| a SCIM path with a last slash | a 404, not in SCIM's form | It is served. Any wrong path or method gets SCIM's own error. |
| another search's page token | a list that began in the middle | a 400 |
| a JSON array for an AuthZEN object | read as its fields, in order | a 400 |
| the expiry `9999-12-31T23:59:59Z` | a message about an overflow | It counts as the last time that there is, a day earlier. |
| Markdown's rule `:---` in a grants file | a grant | skipped |
| `#N/A`, `NULL` or `**ana**` in a grants file | a subject | refused, unless it is quoted |
| a first column of row numbers | "exactly 3 fields" | skipped. Any other stray cell is named. |

**Cause.** Each reader knew the forms that its author had seen.

**Fix.** These were choices:

- *The null `active`.* A 400 would have done too, and is what a null among a patch's values gets, since a client may have left that field unset. But a PUT's null has one meaning in the standard, and a provider may never retry, so the removal is obeyed. A POST's null still says nothing.
- *The filter.* A revision must not depend on what the user is like now, so the node cannot pick the emails before the log. The log holds the checked filter as a tree. Its text would have been less code, but would have made the parser a part of the state machine for ever. Release 0.3 cannot read that entry, so it is a 400 until the cluster is at version 13.
- *The token.* It ends with a NUL and a digest of the search. A digest in front would have failed each search that meets nodes of both releases. No name has a NUL, so a node of 0.3 takes the whole for a name that sorts just after the last one. `limit` is not in the digest, since changing it gives no wrong result.
- *Missing values.* The words are matched with their case, and `nan` is not among them, since it is somebody's name. An export is exempt, so those of 0.3 still load.

**Test.** `dialects.rs` in the SCIM crate, `grants_files.rs` and `decoding.rs` in the API's, and `authzen.rs` and `scim.rs` on a cluster. Each failed without its fix, except the tests that a name may still be `NULL` and that the filter waits for version 13.

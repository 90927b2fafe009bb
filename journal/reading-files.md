# Reading files as people save them, and exports that cannot give access

## The problem

Scripts that drove `cc27b581` from outside showed two kinds of fault.

- **Ordinary files were refused or misread.** Semicolons, capitals in the header, emptied rows, UTF-16, a byte order mark before JSON and a blank last line were all refused.
  Worse, a second header became the grant `subject action resource`, and `ana, read, ward/4` granted ` read`, both with exit code 0. `apply` did not say which of 200 lines was bad.
- **An export could import as more access than its source gave.** A copy that had lost 2 bytes granted `ward/4` for `ward/41`. The default reply of `GET /v1/export` imported without its lock-outs.
  The limits page called both undetectable, although we choose the format.

## Text

One function, `files::decoded`, wraps `encoding_rs_io`. It follows a byte order mark and guesses nothing. A file in Windows-1252 gets its line and the advice to save it as UTF-8,
since a guessed code page would grant to another name. `check --stdin` skips the decoder when its input starts with ASCII, because the decoder reads ahead and a caller waits for each answer.

## CSV

| option | why, or why not |
| --- | --- |
| Keep our own parser, and teach it delimiters and CR | It was the second parser in the tree, and each new form would be ours to get right. |
| `csv::Reader` | It accepts an unclosed quote, and does not say whether a cell was quoted or an empty line was passed. |
| **`csv-core`, with each row's bytes kept beside its cells** | The same engine. A cell is rightly quoted if quoting it again gives the bytes that were read. |

Spaces around a bare name are refused, and not trimmed. Release 0.1.0 said that they belong to the name and exported them so, and trimming would give `ana` what was granted to `ana `.
A header with the same spaces settles the question, so then they are trimmed. An unknown column is refused too, since it may be an end date or a status.

## Marking an export's end

| option | why, or why not |
| --- | --- |
| Demand a last line break of every file | It refuses valid files that were typed, and misses a cut between rows. |
| Always export JSON, which has marks | A row takes 50 bytes more, batches must go one at a time, and scripts that read the CSV break. |
| A last row such as `end of export` | Every reader of CSV would see a grant that is none. |
| **Quote only the header's first cell, and end with an empty line** | Readers of CSV see the same header and grants. A spreadsheet drops both marks together, and the file is then an ordinary one. |

That replaced three mechanisms in the command: holding back each line break in a pipe, a NUL as a file's first byte until it was whole, and a NUL after a failure.
An export that 0.1.0 wrote has no marks, and still imports as an ordinary file.

A report keeps a visible mark, `reported_subject`, because that one must survive a spreadsheet. The node now writes it, so the HTTP reply has it too.

## Formulas

A name such as `=1+1` must be exact for an import, and must not run in a spreadsheet. No CSV does both. So `export --csv` puts `'` before it, and an export for an import turns to JSON if any such name exists.
The default HTTP reply stays exact, since programs keep copies of the grants from it.

## Fine points of release 0.4

- **The columns of a CSV file** may have any capitals. Any other column is refused, except a first one with no name that numbers the rows. Empty rows, rules such as `---` or `:--`, and repeated headers are skipped, and there are no comments.
- **Quoting.** Besides what CSV requires, quote a name that has a control character, U+FFFD or a space at either end, or that looks like a missing value or Markdown, such as `NULL`, `#N/A` or `**ana**`. Unquoted spaces around a name are dropped if the header has them too, and are otherwise refused.
- **Encodings.** Files are UTF-8, or UTF-16 with a byte order mark. Commands escape control characters in names, as `\u001b`. An export is exact unless it goes to a terminal.
- **An export's form.** The file is [CSV](../docs/names.md#in-grants-files) if no grant expires, nobody is locked out, no provider has sent a user and no name starts like a formula. Its header is then `"subject",action,resource`, and an empty line ends it. Otherwise it has one change in JSON on each line, between `{"export":"begin"}` and `{"export":"end"}`. An import refuses a file that lacks its last line. A report puts `'` before a name that starts like a formula, and `GET /v1/export` gives the report with exact names.
- **A store's export** leaves out tuples that no model admits, unless they can deny, and tuples of a group whose name no tuple can spell. Memberships hold in the whole cluster, so an import does not begin if one is new to a group that is in use there, or that the audit trail shows to have lost a member. If the store can have blocks, the export lists all the identity provider's users, and otherwise those who are locked out. In the new cluster, [whatever denies one spelling](../docs/scim.md#letter-case) of these denies them all, for good. If the bound relation can itself be blocked, and has tombstones that can deny, the export gets a 409.

# Tests that changed when exports got their marks

See [the decision](../../reading-files.md).

| test | change |
| --- | --- |
| `import`'s three tests of an export that broke off or was killed | The stand-in for a node sends the header that a node now sends. Their assertions are the same. |
| `import::standard_output_may_be_any_file` | It expects that header, and the empty last line. |
| `decoding::grants_survive_a_file` | It writes an export, where it wrote a plain file. |
| `every_write_ends_with_a_whole_row_that_lacks_its_line_break`, `a_row_of_any_length_gets_through` | They went with the writer that held line breaks back. |

## A model's second reading

All are as strict. The last row was missing from this list. Its place is taken by `an_export_that_is_cut_anywhere_grants_nothing`, which tries every byte and so is stricter.

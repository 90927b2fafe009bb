# Tests that changed when exports got their marks

See [the decision](../../reading-files.md).

| test | change |
| --- | --- |
| `import`'s three tests of an export that broke off or was killed | The stand-in for a node sends the header that a node now sends. Their assertions are the same. |
| `import::standard_output_may_be_any_file` | It expects that header, and the empty last line. |
| `decoding::grants_survive_a_file` | It writes an export, where it wrote a plain file. |

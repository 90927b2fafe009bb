# Receipts and lists pass over a guest whose name has a `#`

State: open.

**How it showed.** An independent tester of clients used an Entra guest's name. Six kinds of removal or block were `verified` while she stayed in, or got in. `permissions` said that she had no access, and `holders` left her out. Checks were right.

**Cause.** Checks read such names with `parse_known`. Receipts and lists use the strict `parse`, and take a failure for nobody.

**Fix.** Stored names are read with a parser that accepts whatever a provider may store.

# Receipts and lists pass over a guest whose name has a `#`

State: mended.

**How it showed.** An independent tester of clients used an Entra guest's name. Six kinds of removal or block were `verified` while she stayed in, or got in. `permissions` said that she had no access, and `holders` left her out. Checks were right.

**Cause.** Checks read such names with `parse_known`. Receipts and lists use the strict `parse`, and take a failure for nobody.

**Fix.** Stored names are read with a parser that accepts whatever a provider may store.

The same slip was in four more places, which refused or found nothing: AuthZEN's evaluation of a guest in a store, the tuples of `group:Night Porters`, the audit trail of its userset, and a search of names for `user:Bo Li`.

**Test.** `guests.rs` in the ledger's tests, `a_listed_member_or_group_can_be_checked_though_no_tuple_can_spell_it` on a cluster, and [the histories with odd names](../odd-names.md), which found two more cases.

# Four bugs whose fixes are not merged

State: open.

**How it showed.** Independent testers of the core, of clients and of the operator's tools found them at `7df3890e`. Single deletions of links to a large ward left replies waiting for over 60 s. A fast clock on the operator's machine made `--expires` too long, and `audit trim` delete too much. A repeated `define_role` was `verified` beside a stuck session. A deletion was `verified` although it let in a spelling that no fact mentions.

**Cause.** Receipts take threads without a limit. Spans count from the local clock. A role's change names nobody whose sessions count. A deletion is judged only for stored spellings.

**Fix.** [A patch](../attempts/later-fixes.patch) has fixes and tests for these, for refresh tokens and for old exports. The whole test suite has not passed with it.

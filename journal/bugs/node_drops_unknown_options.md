# Node's SDK dropped options that a call does not have

State: mended.

**How it showed.** An independent tester of clients called `write` with `{ dry_run: true }`, as Python spells it, and the changes applied. `check` with `{ contextualTuples }`, which belong to `store`, dropped a block and allowed.

**Cause.** Each call took the options that it knew, and ignored the rest.

**Fix.** One table lists the options of each call, and any other is a `BadArgument`.

**Test.** `test_an_option_is_never_dropped`.

**Cost.** A program that passes other keys among its options must stop doing so.

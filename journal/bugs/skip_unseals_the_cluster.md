# `skip` ended a seal

State: mended.

**How it showed.** It was found by reading. A sealed cluster accepted changes again after a `skip`, so a backup with the seal no longer had every change.

**Cause.** Every new history cleared the seal, and a `skip` begins one.

**Fix.** Only the entry that records a restore ends a seal.

**Test.** `only_a_restore_ends_a_seal`, in `inforce-node`.

**Review.** By reading only, a second reader found that a forced `excuse` takes the same path, and keeps a seal too.

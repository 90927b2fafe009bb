# `import` exited with 0 after a lock-out or a removal that fell short

State: mended.

**How it showed.** A misspelt `suspend`, a `revoke` that left the access, and a `leave` that lifted a lock-out each gave "1 change in force".

**Cause.** `import` took any change, with no safeguard and no verdict.

**Fix.** It refuses a file with a removal, a `resume`, or a `suspend` outside an export, before it sends anything. The other changes of a file that no export wrote get the safeguard `lifts_lockout`, and exit code 3 unless they are verified.

**Test.** `import::an_import_hides_no_lockout_or_removal_that_falls_short`.

**Cost.** Removals need `inforce apply`, in requests of up to 250,000.

**Review.** Nothing was found by reading, and the tests pass with fixed leases.

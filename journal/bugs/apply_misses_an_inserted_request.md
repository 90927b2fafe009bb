# `apply` took a request that was added to a left-out file for no edit

State: mended.

**How it showed.** An independent tester of the operator's tools added a request to the file, which revoked a mistaken grant. `apply` sent it all, and the provider's later rename gave the grant back.

**Cause.** The chain of seals passed over requests that had none. It had to, since `restore` wrote the lock-outs of an earlier hold without one.

**Fix.** Those lock-outs have a seal of their own. Any request without a seal breaks the chain, and so does one that is copied or moved.

**Test.** `a_providers_request_in_a_left_out_file_is_repeated_only_after_all_before_it`.

**Cost.** A file that release 0.4 wrote for a second restore within one hold needs `--allow-edits`.

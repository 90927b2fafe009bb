# A resumed import repeats a refusal whose cause is mended

State: open.

**How it shows.** An independent tester of the operator's tools found it in release 0.4. An import stops at a tuple that the model does not admit, or whose store is missing, and says "go on with --resume". With the model mended, `--resume` gets the old refusal. Starting again grants what was revoked meanwhile. An import that has stopped for lack of room or of a right does resume.

**Cause, by reading.** `Run::send_part` in [import.rs](../../crates/cli/src/commands/import.rs) sends the refused part again under the same idempotency key, and the nodes repeat the refusal that they have kept for that key.

**Likely fix.** Note in the bookmark each request that was refused for certain, and give it a new key on resuming. The batch's other requests must keep theirs, since they may have applied. No fix has been tried.

**Test.** `known_issue_a_resumed_import_repeats_a_refusal_whose_cause_is_mended`.

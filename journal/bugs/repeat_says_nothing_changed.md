# The advised repeat said "nothing was changed" of a grant that was in force

State: mended.

**How it showed.** A grant was applied, and its node died before replying. The repeat with `--id` reached no node, and gave `not_applied`.

**Cause.** A call began with no doubt, even under a key that its caller had used before.

**Fix.** Under a key that the user gives, a command or an SDK's write begins in doubt. Only a success, or a refusal that the log remembers under the key, settles that.

**Test.** `idempotency::a_repeat_that_reaches_no_node_does_not_say_that_nothing_was_changed`, and `test_a_repeat_that_fails_does_not_deny_what_the_first_call_did` in `sdks/conformance`.

**Cost.** With `--id`, a first attempt that fails in another way, as for want of a right, also exits with 75 and the outcome `unknown`. So does an SDK's write under its caller's id, which in C is every write.

**Review.** By reading, Go, Java, Node and Python have the same 7 refusals that settle a doubt. Rust and C add `precondition_failed`, which the others cannot get. The console lets no refusal of a retry settle one, which is safe.
The log remembers all of them, except an `invalid_model` that is found before the log. That [could come from a lack of threads](unchecked_model_is_called_invalid.md), and could still differ between two releases during an upgrade. Java [could miss an attempt](java_resends_unseen.md).

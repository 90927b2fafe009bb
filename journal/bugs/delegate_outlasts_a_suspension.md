# A suspension was verified while a delegate still read through her

State: mended.

**How it showed.** Under `delegate from author`, a suspended doctor's assistant kept reading her notes, and the suspension was `verified`.

**Cause.** A lock-out denies the checks of its own subjects. The receipt counted those people, and did not ask whose checks pass through them.

**Fix.** For each locked-out user on whom others have a relation, the receipt follows her links and usersets, and reports one check that is still allowed. If rows hold those links, it says so in `unseen`. The manual shows a model in which a lock-out ends the delegation.
Denying every check that passes through her was not built. A manager would lose `manager from owner` just when she has to take over, and a suspension would change other people's answers in every cache.

**Test.** The ledger's `a_suspension_names_the_access_that_still_runs_through_somebody_whom_it_locks_out`.

**Cost.** Suspending somebody whose manager reads through her exits with 3 too. A delegation that only the application's rows hold is not seen.

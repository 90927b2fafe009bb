# A lock-out of a user whose type had a slash was verified, and took nothing away

State: mended.

**How it showed.** Under a model with the type `hr/employee`, `revoke_all hr/employee:ana` was `verified`, and she kept all her access.

**Cause.** That user is the subject `hr/employee/ana`, whose typed name is `hr:employee/ana`. So the name that was given covered nothing.

**Fix.** A model with a slash in a type is refused before the log, as AuthZEN already refused such a type. Covering the name instead would have let one name's `resume` undo another's `suspend`.

**Test.** `no_model_has_a_type_that_a_lock_out_would_know_by_another_name`, in the ledger.

**Cost.** OpenFGA accepts such types. A store that has one must rename it before it can be migrated.

**Review.** By reading, the refusal comes before the log, so a replay is unaffected. The second reader found nothing.

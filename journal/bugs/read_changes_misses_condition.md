# ReadChanges left out a new condition on a tuple that existed

State: mended.

**How it showed.** An administrator narrowed a tuple by writing it again with a condition. A follower of ReadChanges kept the unconditional tuple.

**Cause.** The tuple neither came nor went, so the audit trail had no effect for it.

**Fix.** A live tuple that gets another condition or context has 2 effects: it is removed, and then added. A write that leaves the terms as they are still has none.

**Test.** `openfga::a_tuple_that_gets_another_condition_is_read_as_deleted_and_written`, among the cluster tests.

**Cost.** An audit record can now have the same fact twice, so whoever applies effects must keep their order.

**Review.** The test passes with fixed leases. By reading, the past undoes the two effects in the right order.

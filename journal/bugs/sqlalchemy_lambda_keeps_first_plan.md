# A lambda in loader criteria gave everybody the first user's list

State: mended.

**How it showed.** An independent tester of the SDKs followed SQLAlchemy's own recipe for a global filter. Bo got Ana's list, and Ana kept hers after a verified revocation.

**Cause.** SQLAlchemy calls the lambda once, and keeps what it returned.

**Fix.** A filter that is made in such a lambda is refused, and so is one that the lambda returns without having it in its closure. [The design](../filters-in-options.md#lambdas) has the details.

**Test.** The five cases of lambdas in `test_what_a_filter_may_not_reach_is_refused_for_everybody`, in `sdks/conformance/test_python_sql_options.py`.

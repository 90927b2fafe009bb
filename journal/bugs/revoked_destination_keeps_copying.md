# A copy went on after its destination was revoked

State: mended.

**How it showed.** An independent tester of the first fixes revoked the right to write a running `COPY`'s destination. The receipt was `verified`, with no hold closed, and the copy went on.

**Cause.** Both paths were checked, but only the request's own was held.

**Fix.** A request takes a hold for each different claim, and keeps all until its sockets are closed.

**Test.** `a_running_copy_is_cut_and_counted_when_its_destination_is_revoked`, in `sessions/guard/requests.rs`.

**Cost.** A second hold for a long request that names two resources. A write that ends both may count two.

# The audit trail did not show an excuse

State: mended.

**How it showed.** A developer found it among the threat model's limits. An operator's `excuse --force` dropped an acknowledged revocation, together with its entry of the trail, and nothing said that a node had been excused, or by whom.

**Cause.** The trail is made from the log, and `excuse` acts where there is no working log.

**Fix.** An excuse takes effect only by founding a new history from one node's state. That node now applies one more entry before it writes the founding snapshot, as a skip does in the place of its entry. The record names the operator's certificate, the members whose word the founder lacked, and the founder. Every excuse gets one, since a plain excuse can lose changes too.

| option | why not |
| --- | --- |
| Keep the operator's name until there is a leader, and then log an entry. | We first thought this the only way, and left the bug open for it. A crash in between loses the record, unless it has a file of its own on every node. |
| Have the command write to the API afterwards. | It has no token, and a thief would leave that step out. |
| Send the members and `--force` along with the order. | It needs a new message, which release 0.3 cannot read, and the trail would say whatever the operator chose. So the record does not say whether the excuse was forced. |

Until the cluster's version is 13, nodes of release 0.3 may have to read the record. It is then a request of no changes, with the same facts as its reason. A founder that still runs 0.3 writes none.

**Test.** `an_excuse_is_in_the_audit_trail` and the test after it, in the cluster's `disks::histories`.

**Cost.** The new history begins one position later.

**What remains.** `init` has no record. It needs empty nodes, so there is no earlier trail to continue.

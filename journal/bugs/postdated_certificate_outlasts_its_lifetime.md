# A node whose clock was ahead gave servers certificates that outlasted their lifetime

State: mended.

**How it showed.** A node that was 10 days ahead signed a server's certificate, and every member accepted it. By its dates it lasted 100 days in place of 90, and was due for renewal 10 days late. Whoever had a server's key could choose that node.

A first fix left two gaps. When 12 servers asked such a node just as it started, on real processes, 3 got the longer certificate, in each of 6 starts. And in a unit test, 2 clocks of 5 that were ahead outvoted the only other that was heard.

**Cause.** The other nodes used to refuse such a certificate as too new, and so the server did not keep it. Since [the fix for clocks that are behind](clock_before_certificates.md), they accept it.
The first fix compared the node's clock with the median of those that it had heard. At a start that was its own. It signed at once, and the request then waited until the node was ready.

**Fix.** A node signs no server's certificate before its first lease (N4), nor while its clock is over 1 day ahead of the time by which grants end, which a right clock has reached. The server asks the next node.
A certificate starts 1 day before its signer's clock, so none is postdated.

**Test.** The cluster test `enrolment::a_server_keeps_no_useless_certificate_from_a_node_whose_clock_is_wrong` asks that node directly, and failed without any check.
The node's `a_node_hands_out_no_certificate_that_it_dated_before_its_first_lease`, `it_declines_while_it_hears_too_few` and `it_declines_if_only_a_minoritys_have` fail with the first fix alone. The same 6 starts now give no certificate.

**Cost.** Such a node enrols nobody until its clock is set. A node that is starting declines at once, where it used to hold the request for 250 ms.

If only a bare majority has started, and one clock is over 1 day behind, the nodes with right clocks decline too. That was so with 2 nodes of 3, and is now so with 3 of 5.
They [look just like nodes that are ahead](../../docs/limits.md#failures) beside a right one, unless the slow clock is before the log's last entry, which is [an open bug](clock_before_the_log_counts.md).
The slow node still signs, and its certificates last for less time. If it is so far behind that they have expired, no server enrols or renews until that clock is set or another node starts.

**Review.** A second reader checked the first fix and [its test](changed-tests/certificates.md) by reading, and found the gap at a start and the right node's refusal.
Enrolments and renewals both pass the check before anything is signed or spent, and the server takes the refusal as a reason to ask the next node.

A third reader checked the second fix by reading. A single node needs no other clock, and a node that still declines just after `init` is asked again for 30 s, by an enrolment and by a renewal alike.
But the time that it goes by could be [moved by a minority's clocks](own_clock_confirms_itself.md), after a restart or beside learners. That page has the fix, and the one case that remains on a learner.

# A node whose clock was ahead gave servers certificates that outlasted their lifetime

State: mended.

**How it showed.** A node that was 10 days ahead signed a server's certificate, and every member accepted it. By its dates it lasted 100 days in place of 90, and was due for renewal 10 days late. Whoever had a server's key could choose that node.

**Cause.** The other nodes used to refuse such a certificate as too new, and so the server did not keep it. Since [the fix for clocks that are behind](clock_before_certificates.md), they accept it.

**Fix.** A node signs no server's certificate while its clock is over 1 day ahead of the time that the nodes agree on, and the server asks the next. That is the margin which the others allowed before.
A node that has only just started, and has heard no other clock, cannot tell yet.

**Test.** The cluster test `enrolment::a_server_keeps_no_useless_certificate_from_a_node_whose_clock_is_wrong` asks that node directly, and failed without the fix.

**Cost.** None beyond the earlier refusal: such a node enrols nobody until its clock is set.

**Review.** A second reader checked the fix and [its test](changed-tests/certificates.md) by reading. Enrolments and renewals both pass the check before anything is signed or spent, and the server takes the refusal as a reason to ask the next node.
A certificate starts 1 day before its signer's clock, so none that passes is postdated by the agreed time. Two cases remain, and neither was reproduced:

- The clock is checked only before the request is logged. So whoever has a server's key, and asks a node that is ahead in the moment before it hears another clock, still gets the longer certificate.
- If only 2 nodes of 3 have started, and one is over 1 day behind, the earlier clock counts, and the node with the right one declines. The other still signs, unless it is so far behind that its certificates have already expired. Then no server enrols or renews until that clock is set or the third node returns.

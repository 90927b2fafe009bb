# A node whose clock was ahead gave servers certificates that outlasted their lifetime

State: mended.

**How it showed.** A node that was 10 days ahead signed a server's certificate, and every member accepted it. By its dates it lasted 100 days in place of 90, and was due for renewal 10 days late. Whoever had a server's key could choose that node.

**Cause.** The other nodes used to refuse such a certificate as too new, and so the server did not keep it. Since [the fix for clocks that are behind](clock_before_certificates.md), they accept it.

**Fix.** A node signs no server's certificate while its clock is over 1 day ahead of the time that the nodes agree on, and the server asks the next. That is the margin which the others allowed before.
A node that has only just started, and has heard no other clock, cannot tell yet.

**Test.** The cluster test `enrolment::a_server_keeps_no_useless_certificate_from_a_node_whose_clock_is_wrong` asks that node directly, and failed without the fix.

**Cost.** None beyond the earlier refusal: such a node enrols nobody until its clock is set.

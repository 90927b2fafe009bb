# A node whose clock was behind issued enrolment tokens that had expired

State: mended.

**How it showed.** An independent tester of the operator's tools found it at `1ba67a3f`. With one node 2 days behind, `cert tokens` exited with 0, and every node refused the token.

**Cause.** The lifetime went by the nodes' time, and the certificate by the machine's.

**Fix.** Such a node answers with a 503, and the command asks another.

**Test.** The cluster's `a_node_whose_clock_is_behind_issues_no_enrolment_token`.

# A server that had enrolled again never heard of a restore

State: mended.

**How it showed.** An independent tester of the operator's tools found it. Take a backup, revoke a server, enrol it again, and restore the backup. If the old nodes then run where the new ones cannot reach them, the server answers from the old history, although it reaches the new nodes.

**Cause.** The restored log knows nothing of the server's new certificate, so the new nodes refused it in the handshake. Founding records travelled only on links that had been admitted.

**Fix.** A node or a relay sends its founding records after every refusal, and a cache heeds them as it does any others. The refuser has proved its name by then. This also covers a server that the new cluster has revoked, or has no room for.
To admit such a certificate for records alone would have let a revoked key send requests.

**Test.** `a_server_whose_enrolment_the_restore_has_lost_hears_of_it_all_the_same`.

**Cost.** The holder of a revoked certificate can read the founding records, which hold the names of histories and a node's signature. The server refuses until it is enrolled once more.

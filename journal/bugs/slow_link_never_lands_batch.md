# No client could bring a large batch into force over a slow link

State: mended.

**How it showed.** 20,000 revocations in one request of 2 MB need 10 s at 1.6 Mbit/s. `inforce apply` and the Node SDK both gave up after 30 s, with nothing applied.

**Cause.** The SDKs gave each node 3 s and then 6 s, which used up the call's 30 s. In Rust the HTTP/2 ping waited behind the upload, and after 600 ms that ended the connection.

**Fix.** While a write of over 64 KiB has no reply, the client probes its node once a second on another connection, and each answer starts the attempt's timeout again. In Rust such writes have a connection of their own, whose ping is patient.
Simply adding the upload's time to the timeout would have kept a batch of 2 MB at a frozen node for all of the call's 30 s.

**Test.** `test_a_large_write_is_sent_once_though_its_upload_outlasts_an_attempts_timeout` in `sdks/conformance/test_retries.py`. The test after it holds that such a write still leaves a frozen node.

**Cost.** In Rust, C and the command, a large write leaves a frozen node after 3 s, where it took under 1 s. In every client, a large write whose own connection has gone silent, while the node answers probes, waits longer, and may end as unknown at the call's timeout.

**Review.** On a real cluster, `apply` of 20,000 revocations left a frozen first node and was in force after 3.3 s, and an import passed over a dead one. The cluster tests of imports and limits pass on the new path. The slow link was not tried again.

# Python's client does not land 20,000 single writes within its timeout

State: open.

**How it showed.** 20,000 revocations through `write_async`, with a timeout of 30 s, all came into force after 96 s. The machine had 32 cores and a load of 87, and the client used 38 s of CPU. From threads, the client made about 280 writes a second there, so most of 20,000 would fail as `overloaded`.

**Cause.** Each attempt has a thread and a connection of its own, and takes 1.9 ms of CPU under one interpreter lock. `write_async` also waits, outside its timeout, for one of at most 32 threads of the default executor.

**Fix.** None was made. The CPU time alone exceeds the timeout, so more threads cannot help. Counting the wait would keep the timeout, but would fail revocations that now come into force. It needs connections that are reused, and attempts without a thread each.

**Test.** `test_known_issue_python_lands_a_burst_within_its_timeout` in `sdks/conformance/test_hosts.py` is expected to fail. It shows the case of `write_async` at a tenth of the size. No test starts 20,000 threads.

# Python's client did not land 20,000 single writes within its timeout

State: mended.

**How it showed.** 20,000 revocations through `write_async`, with a timeout of 30 s, all came into force after 96 s. The machine had 32 cores and a load of 87, and the client used 38 s of CPU. From threads, the client made about 280 writes a second there, so most of 20,000 would fail as `overloaded`.

**Cause.** Each attempt had a thread and a connection of its own, and took 1.9 ms of CPU under one interpreter lock. `write_async` also waited, outside its timeout, for one of at most 32 threads of the default executor.

**Fix.** One thread in each process carries all writes, on an event loop, and connections are used again. A write in the queue has no task and no timer, and its time there counts. A first version gave each write both, and still took 1 ms of CPU. This one takes 0.25 ms.
A connection is looked at before it is used again, and a write that fails once a byte may have gone out is in doubt. A forked child has a loop and connections of its own. The window is at most half of the process's limit on files, since Python keeps the usual limit of 1,024.

On 3 real nodes, at a load of 105, all 20,000 came into force through `write_async` in 12 s, and the longest took 8 s. So did all from 20,000 threads, in two runs. Those took 41 and 63 s in all, since the interpreter woke the threads one by one, and no call took over 1.2 s.

**Test.** `test_python_lands_a_burst_within_its_timeout` and `test_python_counts_an_asynchronous_writes_time_in_the_queue`, in `sdks/conformance/test_python_client.py`, fail on the old client. The other tests there hold the rules about reused connections, forks, files, order and cancelling. No test starts 20,000 threads.

**Cost.** A process that has written keeps one thread, and its connections stay open for 5 s. If a node closes a connection just as a write is sent on it, that write is in doubt, so a refusal of its next attempt is *unknown*. An application's thread that holds the interpreter's lock for long now slows all writes alike.

**Review.** A second reader sent writes that were cancelled at random to a stand-in whose replies were split, chunked, late or cut short, with and without TLS. No reply went to the wrong write, and no write that had arrived was called `not_applied`. An untrusted certificate, a wrong name, client certificates, IPv6 and forks behave as with the old client. The client's tests pass on Python 3.10, 3.11 and 3.13.
The loop did [harm to some applications](python_loop_disturbs_its_host.md), which is mended. At a load of about 150, the burst's test took 5 to 8 of its 30 s. It fails by chance only if its stand-in stalls for 3 s.

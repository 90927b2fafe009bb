# After a fork, a Python application's revoked session stayed open under a clean receipt

State: mended.

**How it showed.** An independent tester of clients found two ways, and neither needs a fault. Under uWSGI, a worker's session was never revoked if the application had taken any hold while it loaded. Under gevent, a forked child ended its parent's holds at the agent. Both revocations were `verified`.

**Cause.** The SDK left it to `os.register_at_fork` to part a child from its parent's stream. uWSGI forks in C and runs no hook, so the worker filed its hold on the master's stream, and the master confirmed a tag that it did not know. A greenlet survives a fork, so under gevent the child revoked its copies of the claims, and confirmed them.

**Fix.** A stream, a reply and a claim each belong to one process id. Another process opens its own stream, reads nothing from its parent's, and confirms none of its claims.

**Test.** `test_in_python_a_parent_and_its_child_each_hear_of_a_revocation`, with threads and with gevent, with hooks and without. 3 of its 4 cases failed without the fix. The tester's two scripts pass, one of them under a real uWSGI.

**Cost.** One more system call for each read of the stream.

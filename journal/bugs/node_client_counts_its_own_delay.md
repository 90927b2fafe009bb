# Node's client counted its own delay against the node, and sent writes twice

State: mended.

**How it showed.** In a study of the tests on 8 cores, a stand-in for a node saw 1,039 of the client's writes at once, against its window of 1,024.

**Cause.** The window holds, so the other 15 were attempts that the client had given up. Their timeout of 3 s began when they were made, and a burst makes 1,024 of them before the first has a connection. On a busy machine that alone takes a large part of the 3 s. This is by reading: we reproduced it with a blocked event loop, and not by load.

**Fix.** An attempt's timeout starts again when its connection is there.

**Test.** `test_nodejs_does_not_count_its_own_delay_in_sending_a_write_against_the_node`.

**Cost.** A node that takes seconds to accept a connection, and then says nothing, is left that much later, unless probes find it silent first.

The same study saw the laboratory's client fail with "inactive stream". By reading, a node had answered a `GET` before the client had ended its empty body. The client now goes by the reply.

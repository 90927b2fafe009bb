# An AuthZEN batch took 64 MB of an agent for a request of 80 KB

State: mended.

**How it showed.** An independent tester of the clients sent 24 batches at once, each with 1,000 items and one context of 30 KB. The agent grew to 1.5 GB.

**Cause.** Each item had two copies of the context that it inherited, and the caller was charged only for the body.

**Fix.** Equal contexts are kept once, and the caller pays for each different one. Other requests get a turn after each item that has a large one.

**Test.** The cluster's `the_items_of_an_authzen_batch_share_its_context`.

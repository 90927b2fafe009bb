# One overdue grant held up every check of a handle with no agent

State: mended.

**How it showed.** An independent tester of clients cut the nodes from each other, so that one grant's expiry was 2 s overdue. A Node handle with only a fallback got 40 checks for that grant, and then one for somebody else, whose answer took 10 s.

**Cause.** A local cache refuses at once when the expiry is over a grace period late. A neighbour did not say how late it was, so each check waited a whole grace period. In Node each wait takes one of 4 threads, which every check through a neighbour needs.

**Fix.** An agent's refusal to a worker has the header `inforce-overdue-ms`, and the worker waits only for what is left. That holds for every SDK.

**Test.** The cluster's `without_a_leader_only_checks_that_an_overdue_expiry_would_change_are_refused`.

**Cost.** One header. During an expiry's first second, Node's other checks through a neighbour can still wait until that second has passed.

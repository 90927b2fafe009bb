# A client with a short timeout kept asking a node that had been removed

State: mended.

**How it showed.** In `inforce-lab verify --servers 4 --lease 500ms`, with seed 3798698054 and a load of about 130 on 32 cores, replacing the leader never ended. Every call timed out for 25 s, while writes went on.

**Cause.** The old leader's log had ended, as it does once a node is removed, but its caller had not heard so. A removed node waits 8 s for entries that never come, and the client's timeout was 2 s.
The client turned to the next node only if the call had time left, so each new call went to the same one. This was found by reading, and fits the nodes' logs, which do not name the calls.

**Fix.** The Rust client, which the command line uses too, passes over a node on which a call has run out of time. Writes have rules of their own, and are unchanged.

**Test.** `a_node_that_took_all_of_one_calls_time_does_not_get_the_next`, in `api/tests/hedging.rs`.

**Cost.** None.

**Review.** By reading, passing over a node twice moves the client on only once, and no outcome changes. Nothing was found.

# A batch of checks at an agent allowed both sides of an atomic hand-over

State: mended.

**How it showed.** While one request at a time moved a patient between two carers, 3 to 8% of OpenFGA's BatchCheck calls, and of AuthZEN's batches about a store, allowed both.

**Cause.** Each item may fail alone, so the agent asked them one by one, and a write could come between two.

**Fix.** The agent still asks one by one, to learn which items have no answer. Unless all the others were answered at one position, it asks those again in one call.

**Test.** `openfga::a_batch_at_an_agent_sees_no_half_of_a_write`, among the cluster tests.

**Cost.** A batch that meets a write does its work twice. Its items must then together fit the limit on one call's work, or they all fail as too complex. AuthZEN's items after a short circuit are evaluated, and so are in the decision log, as they already were for grants.

**Review.** By reading, all the answers of a batch have one token, and an item that failed at an earlier position never allows. The test passes with fixed leases, and no order of its writes can fail it.

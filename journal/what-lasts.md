# What lasts

**Decision.** Each administrator has an account in the replicated state, and every entry of the log is charged to it in one place, `State::execute`.
The state has a ceiling that an operator sets. [docs/administrators.md](../docs/ceiling.md) has the rules.

**Status: stands.**

## The problem

Every earlier limit bounded what is in flight, and none bounded what stays. [The review of a6aca4c](review-of-a6aca4c.md) showed 3 ways to use that. These figures are the review's.

| who | did | with the result that |
| --- | --- | --- |
| the probe's token | wrote 640 MB of grants within its scope | an agent with 512 MB exited, and could not start again |
| an administrator with no rights | asked to break the glass, and was refused each time | each node's trail grew by hundreds of GB a day |
| an operator | revoked 10,000 invented names | nobody could revoke a certificate any more |

## Options

We built only the chosen ones. The others lost on paper.

| question | option | verdict |
| --- | --- | --- |
| What is the size? | The bytes of the node's region. | They depend on its history and its pins, so nodes would judge the same entry differently. |
| | **An estimate from the names, their mentions and the expiries.** | Chosen. It depends only on the facts, and costs 2 counters. |
| Who sets the ceiling? | The agents, by reporting their shared memory. | One stolen server could then stop all grants. |
| | A flag on the nodes. | Nodes with different flags would diverge. |
| | **An entry in the log.** | Chosen. The cost is that an operator must know the servers. |
| Whose bytes are they? | An owner on each edge. | It is exact, but adds to a grant that takes only 3 to 9 bytes. |
| | A fixed quota on what somebody added less what they removed. | Expiries are never given back, so an honest program would stop for good. Enough administrators would still fill the state. |
| | **A daily share of the room that is left.** | Chosen. Switches share their buffers by such a dynamic threshold. It needs no setting, and the sum of all shares never reaches the ceiling. |
| Where is the log's allowance kept? | In each node's memory. | It would be multiplied by the nodes, and lost in a restart. |
| | **In the state.** | Chosen. An entry has grown the log before it is judged, so the node that takes a request reads its copy of the account first. |
| How are revocations kept available? | Take only names that the log knows. | An operator can enrol invented names, and a server with a certificate from the authority is unknown to the log. |
| | **A share of the places that are left, and a reserve for root.** | Chosen. Whoever issued the token is charged too, so appointing a second operator gains nothing. |

The limit of 100 emergency accesses an hour stays. It bounds how many charts one person can open, and an allowance in bytes would let
thousands of short requests through.

## Wrong guesses

- **That a scoped administrator's blocks could share in room beyond the ceiling.** A block is a tuple like any other, so a patient
  attacker would have crossed the ceiling with them, and stopped root's grants. Blocks have a fixed 1 MB a day instead.
- **That an agent which tries again recovers once the data is removed.** The first test of that failed. A snapshot carried the highest id ever used,
  and a region spends 10 bytes on each id, so 200,000 freed names did not fit in 1 MB. A cache's snapshot now leaves out the free ids at the end.
  A node's does not: how far a sweep gets depends on the limit on ids, so every node must have the same.
  One name that was added after a flood still keeps the flood's ids, at 10 bytes each, which the estimate does not count.

## Measured

The estimate against an agent's region, after grants in requests of 10,000. One node and one agent, a debug build, 1 run each.

| grants | estimate, MB | region, MB |
| --- | --- | --- |
| 400,000 among 27,000 names of 20 bytes | 5.4 | 4.1 |
| the same, each with an expiry | 8.6 | 9.1 |
| 400,000, with a resource named by UUID for every 3 | 17.0 | 19.3 |
| 40,000, each with 2 new names of 1,000 bytes | 84.2 | 87.3 |

The region was up to 14% larger than the estimate, which the advice to stay within 75% of shared memory covers.
We have not compared the two at 60 million grants.

## The defaults admit the hospital

A unit test imports a thousandth of 60 million grants, with emails for subjects and 20 million charts named by UUID, and multiplies. The state comes to 2.6 of the ceiling's 4 GB, and the log to 5.0 of an administrator's daily 24 GB.
Root has no allowance. A name costs 48 bytes and its length, so 60 million such grants on over about 35 million different charts need a higher ceiling. An administrator with only a scope cannot import them, with a share of 109 MB a day.

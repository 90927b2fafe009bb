# Plans after a skip

**Decision.** After a skipped entry, each later request is judged again and applied whole, at the entry that had decided it.

**Status: stands.**

## The problem

The leader logs what it has worked out: ids in pieces, verdicts in commits and searches, amendments to the directory, and how much fuel is enough. All of it is for a state that has the skipped entry. [That gave people others' charts](bugs/skip_garbles_later_large_requests.md).

## Options

| option | verdict |
| --- | --- |
| Refuse a skip that a commit follows | The cluster is down by then, and the operator could only skip those requests too. |
| Abort each later stage | It loses acknowledged offboardings. |
| Let guards decide whether a commit counts | They hold ids too, so they would drop commits at random. |
| Apply a request at its first commit | A commit that was overtaken did not count. An offboarding would move ahead of a grant that it had removed, and an abandoned grant would apply. |
| **Look ahead in the log** | Chosen. An attempt decided nothing if the leader went on with the same stage, job or request, or aborted the stage. |

Looking ahead was not enough. It cannot tell an attempt that applied from one that was refused, told to wait, or given up for want of fuel, and testers showed a wrong result for each guess. So [a node now logs those](bugs/skip_applies_a_refused_request.md) before it answers, and every other attempt gets the fuel and the sweeps that it needs.

## What remains

- The log has a provider's staged request only as the write and the amendments that it came to. They go by names, so they reach the right people, but they are not worked out again.
- If a leader died just after an overtaken commit, the log does not show that it was overtaken, and the request applies there. Its sender was told that the outcome is unknown.

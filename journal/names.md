# One name

**Decision.** A lock-out of a typed name, such as `user:ana`, also covers the subject `ana` that it stands for. A name that two stores share is an
error.

**Status: stands.**

Only the chosen options were built, and nothing on this page was timed.

## Lock-outs

A tuple's `user:ana` is the subject `ana`. [The review of a6aca4c](review-of-a6aca4c.md) sent `suspend` and `revoke_all` of `user:ana` over HTTP, as an application would. Each got a 200, and she was still allowed.
The safeguard against an unknown name would have caught it, but it is off unless a caller asks for it.

| option | verdict |
| --- | --- |
| Rewrite `user:ana` to `ana` | It misses an application whose grants really are to `user:ana`. |
| Suspend both names in the ordinary way | `resume user:ana` would then lift somebody else's `suspend ana`. |
| Have each check look up the other spelling | One more lookup of a name for the user and for each group, on every check. |
| **Give `ana` a second suspension edge, with another target** | Chosen. A check already asks only whether there is any such edge, so the evaluator did not change. |

The second edge is no fact of the audit trail, which has the suspension under the name that was given. An explanation of the past looks under both spellings.
One edge is enough because no two typed names cover the same subject.

Covering goes one way. `suspend ana` does not touch grants to the literal `user:ana`, since that would add a name to every server for each suspension, for the sake of a spelling that few use.

The provider's deletions are `revoke_all`s too, so deleting a user called `user:ana` or `group:nurses` would have emptied somebody else. SCIM now refuses such a `userName`.
We could have given SCIM literal ops instead, but then repeating its changes by hand after a restore would mean something else.

The safeguard against suspending a team that has only tuples is gone. It missed a team that held one grant, and only the commands asked for it. A receipt now calls that suspension unverified, for every caller.

## Stores

OpenFGA lets two stores have one name, since its clients use ids. We let the name stay with the older store, and the review showed a check by that name ignoring a block in the newer one.

| option | verdict |
| --- | --- |
| Refuse the second store in OpenFGA's API too | The safest for running applications, but it breaks clients that create a store of one name on each run. |
| Let the name mean whichever store is left alone with it | Deleting the older store would hand its applications, and its scoped administrators, to a store that nobody chose for them. |
| **An error while there are two, and the name never passes to the newer** | Chosen. The name's record in the index says so, which costs a check one comparison. |

The price is that whoever may create a store can stop the checks that use another's name. They have the right `change`, and so could delete that store anyway.

## The spelling of a suspension

The spelling of a suspension matters only if you have made plain grants to the subject `user:ana`. This table shows who is locked out in each case:

| after | `ana`, and `user:ana` in every store | a check of grants for `user:ana` |
| --- | --- | --- |
| `suspend user:ana` | locked out | locked out |
| `suspend ana` | locked out | as before |
| both, and then `resume user:ana` | locked out | as before |
| both, and then `resume ana` | locked out | locked out |

`resume` undoes just what `suspend` of the same spelling did. A receipt or an explanation spells a suspension as it was given, so that is the name to resume.
The same goes for `team:night` and `team/night`. A wildcard such as `user:*`, and a userset, cover nothing else.

# Relations: OpenFGA's models on our index

**The problem.** The hospital could not state "treats the patient *and* is a clinician", or "the patient has blocked this nurse". Translated generously,
grants express 437 of the 1,579 assertions in OpenFGA's tests. An application can combine checks itself, but then `revoke_all` erases the block.
Figures marked † come from the design study's prototype. The others were measured on this code, on a shared and busy machine.

## Where a tuple lives

| option | result |
| --- | --- |
| Only at the object, walking down | 34 µs (p50) in the hospital, and 227 µs on a document with 5,000 groups † |
| Always at both ends | Needs no copying, but takes 793 MB for 582, and 47 ms for 14 to apply 20,000 deletions † |
| **A home by the kind of user, and a mirror where a model needs one** | Chosen. 4.8 µs in the hospital †. A plain user's tuple is in the user's record, as a grant is; a userset or a wildcard is in the object's |

The study kept a followed link only at its object. Here the home never depends on the model, and the link is *mirrored* there. That costs one more edge
for each link. In return, expiry, the reverse index, the audit trail and `revoke_all` know one edge for each tuple, and the batch adds mirrors in one place.

## Where a plan lives

| option | verdict |
| --- | --- |
| A new space of names, and a new kind of sealed block, as the study proposed | Changes the seals, the header, and the formats of deltas, snapshots and checkpoints. Each needs a version, and agents and workers must upgrade together. |
| **Records among the actions, under names that start with NUL, with each step as 2 edges** | Chosen. Everything that carries grants carries plans, ids are freed by the same counts, and no format changes but by 7 more relations. |

The price is 2 seeks for each step, and 3 lookups by name for each check: the store, the relation and the user's type.
A worker from before this change refuses, as `damaged`, a check whose subject has a tuple. It never answers wrongly.

## A model that follows tuples which have no mirror yet

| option | verdict |
| --- | --- |
| Copy them in the model's entry | Unbounded: no index lists tuples by label, so it reads all 60 million. |
| Accept the model as *pending*, and activate it after the copy | A write would have 2 positions. Retries, receipts, the audit's past and "in force" all assume 1. |
| **Refuse the model without remembering that, start the copy, and have the node send it again** | Chosen. The copy changes no answer, and the model applies at one position. The same pass sweeps deleted stores. |

## The evaluator

- It keeps its own stack of 256 small frames, and reads a record again after a return. Recursion would take a thread's stack in proportion to the model's nesting times the graph's depth.
- A cycle is Kleene's *unknown*. `Yes` and `No` then hold whatever the path, so only those are remembered. Too deep is a fourth value, which only a decisive operand overrules.
- A change to a store or a model stands alone in its request. Otherwise each tuple would have to be judged against earlier changes, and one entry could compile 256 models.
- The 65th model retires the oldest, rather than being refused, because OpenFGA's clients have no way to retire one.
- A label is marked if it can *ever* deny, not only if it can *only* deny, as the study had it. A team that both reads and can be blocked would otherwise lose its block at an offboarding.

## Following the directory

| option | verdict |
| --- | --- |
| A step that reads memberships during the check | Stores nothing twice. But lists, receipts and the past would each need a second case, and `revoke_all` would lift a block on a group by removing the membership. |
| SCIM writes the tuples beside its `join` and `leave` | The least code, but an administrator's own `leave` would say "in force" and leave the access. |
| **The batch writes a real tuple with each membership** | Chosen. Everything downstream sees ordinary tuples. It costs 1 more edge for each membership and store, so 2 stores are the most. |

Only the last was built. In the request fuzzer, with 2 bound stores and 250,000 changes to a request, every entry kept to its budget; the longest, a rename
with 125,000 tuples, held the log for 0.85 to 0.98 s.

## A tuple that both grants and denies, at an offboarding

| option | verdict |
| --- | --- |
| Spare every tuple whose label can deny | Built first. Once any team could be blocked, `revoke_all` removed nobody's membership of any team. |
| Search for a real block, but only when the provider deletes a group | Built next. It spared all of the group's tuples or none, so the members of a blocked group kept its parents. |
| **Search upwards from each tuple's object, for every offboarding** | Chosen. One rule serves `revoke_all`, the provider's deletions, receipts and the safeguard. It needs the reverse index, which also lets `revoke_all` take a group's usersets. |
| Copy the group's blocks to the person | No: a model cannot say whether a subtracted relation is a block or, as in `viewer but not editor`, a permission. The copy could keep access. |
| Keep the tuple, marked so that it evaluates to *undecided* | Not built. It alone would deny without granting. But plain groups, exports and the past would each need a second case, and every check a further lookup. |

So the membership of a team that is really blocked still stays, with what it grants. The receipt says so, and the provider cannot give that name to anybody else until an administrator has looked.

## Reasons, receipts and the past

- A reason is a recorder on the workers' own evaluator. It keeps, for each open step, only what decides that step, so its memory does not grow with the search.
- A receipt runs the same evaluator over the request laid on the state before it. Its budget does not grow with the request, unlike that for grants, since
  a burst's reply waits for its receipt: of 20,000 tuples that 2 relations read, it checks 724 and lists the rest as unchecked. That receipt took 61 ms in the test build.
- The study had the evaluator name the records that it lacks, and repeat. That takes a pass over the trail for each record. The past instead takes all that lies
  below the object, a level at a time. Which store had a name, and which models answered, are facts in the trail like any other, so the same undoing finds them.
  So are the labels that may have conditions. Asking the model of that time was wrong: it ignores a tuple with a condition that only an earlier model admitted.
- A scope for tuples is a spelling within `change_under`, because a new field in `Rights` would change the format of every old appointment.

## How we know

150 random histories of 3 models each, with a restart in each, ask 144,000 questions under every pinned model. A naive evaluator, which iterates to a fixed
point over all objects, agrees with every one. 8,347 are allows, and 51 of the models needed a copy. The mutants in `xtask/mutants.toml` show that the tests notice
a lifted block, an ignored suspension, a model that does not wait, and an error that passes for a denial.

**Wrong guesses.** Judging a tuple first used the compiled plan. After a restart, one request could then compile every store's model while it held the log.
The request fuzzer then found a model of 63 KB that held the log for 55 ms, 5 ms over its budget: it resolved the same names 10 times, and deleting a store erased all
its plans at once. Names are now resolved once, and the sweep erases retired plans. An id derived from the position also looked unique, until imports could choose ids.

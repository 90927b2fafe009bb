# A second reader's check of changed tests

**Verdict: no fault test lost a run or became more lenient, except where the product's rule was changed on purpose.** One promise was narrowed, which [a table below](#promise-11) sets out.

A second reader, who wrote none of the changes, went through what happened to existing tests between a6aca4c and 871effa. This check was made by reading: the fault tests were not run again for it.

## Fault tests

| change | verdict | why |
| --- | --- | --- |
| Cluster tests get adaptive leases | as strict | The stage `fixed-leases` runs every cluster test with the lease and the `--wait 0s` that it had. |
| A frozen server's delay is bounded by its adaptive lease | as strict | With fixed leases the bound is unchanged. |
| SDK conformance, the proxies and the alerts | as strict | Each runs with both kinds of lease. |
| A console test is skipped with adaptive leases, and another drops one assertion there | as strict | Both files run again with fixed leases, whole. No other console test injects a fault. **With default flags, nothing tests the console when its node dies during a wait.** |
| OpenFGA's, SCIM's and AuthZEN's suites, and the other console tests | deliberate | They now run only with adaptive leases. They inject no fault. |
| `verify` | stricter | All 4 earlier runs remain, with their flags, and 2 are added. A build without stores is no longer let off. |
| `verify` spells a ward's names once for a round | as strict | It asks the same questions in the same order, and a test compares every spelling. |
| Mutants run with fixed leases | as strict | That is how they ran before. None was removed. |
| Restores add a `release` | deliberate | Every restore holds. The loop over `--hold` lost a case that is now the same as the other. |
| The checker's rule for `revoke_all` | stricter, and deliberate | It still gives one exact answer for each check. Access through a spared tuple used to be right, and is now a breach. A block that is put on a team later now reaches its removed member. |
| A leased cache behind a neighbour's answer gives `Behind` | deliberate | It used to ask the neighbour again. The test still forbids going back, and now also demands an answer once the cache has caught up. |
| The simulated node ignores a dead incarnation's late `Follow` | as strict | The simulation was wrong: it keeps one subscriber for a server, where `feed_cache` makes one for each connection. The message is ignored only while the successor is subscribed, and no rule of the judge changed. It still does not model a node that feeds both at once. |
| A cache's lag counts from the end of a batch | as strict | This changed the product and added a test. The simulation only forwards the new call, and N2 is untouched. |
| The upgrade from the first release, old editions, and old directories' modes | deliberate | Compatibility begins with 0.1. The rolling upgrade stays, and the test of foreign disks now compares every file. |

## Other tests

| change | verdict | why |
| --- | --- | --- |
| The naive evaluator: a cycle adds nobody | deliberate, and **allows more** | Under `but not`, a cycle used to deny everybody. Now it denies only those to whom a chain of tuples leads, so nobody whom a block names gets in. [OpenFGA can deny there](../docs/openfga.md). A cycle through the `but not` still denies. |
| The naive evaluator: a failed condition on a link that leads nowhere for the user is false | deliberate | The user is outside that block whatever the condition says. |
| The naive evaluator: a condition that is no longer admitted is undecided | stricter | It was false. Making a value undecided never turns a denial into an allow. |
| Random models bury tuples on odd seeds, and random contexts are sparser | as strict | Seeds and thresholds are unchanged. Half as many histories have no tombstone. |
| Four tests of what an offboarding spares were deleted | deliberate | Nothing is spared now, and the tests of tombstones replace them. |
| Receipts: `unchecked`, exit code 3, and nothing for a caller without `read` | deliberate | Each assertion is as exact as the one that it replaces. |
| The fuzzer writes `lead` where it wrote `member` | as strict | A bound relation takes no tuple by hand. |

## Promise 11

| exception | verdict |
| --- | --- |
| A neighbour's position stops counting once a leased cache has stayed below it for 2.5 s | As designed, and no wider. The wait is over the longest lease, the cache is read again after it, and a position that the own cache answered from is never dropped. |
| An `excuse` that loses entries starts another history | **This narrows the promise.** A running worker used to refuse until the log had regained its length. Now it answers from the shortened log, as a new worker always did, and so can allow what it had seen revoked. The code does this whenever a node's log contradicts the cache's, whatever lost the entries. |

## What reading the new code found

| finding | state |
| --- | --- |
| The safeguard `lifts_lockout` no longer refused a `leave` if the group's own relation subtracts its members, as in `auditor: [user:*] but not member`. It had at a6aca4c, with no test. | fixed |
| A scoped administrator could write a tombstone. That marks its relation as able to deny, for good, and breaking the glass then refuses that relation on every object. | fixed: it needs the right `change`. Whoever has that can still do it. |
| `resume scim:deactivated` got past the safeguard that refuses `resume scim/deactivated`. | fixed |
| `store migrate` from another cluster of inforce lost the tombstones, and so their blocks. | fixed: it refuses such a source. Other clients of OpenFGA's API still get no warning. |
| A contextual tuple with a tombstone's names | no defect: it counts as live, and the block stays if its condition is false. A test now says so. |
| While a binding is being copied, a `join` copies every membership above both its ends in one entry. | fixed: past 50,000 memberships the request waits for the copy, or gets a 503. |
| The right to break the glass is a grant, and holds in every store. So whoever may grant under a parent of `patient:17` can give out any of its relations that cannot deny, with no scope for that store. | fixed: granting it by name needs the right `change`. [SECURITY.md](../SECURITY.md#what-is-not-covered) says what a role or a move can still do. |

## From 871effa to ab76612

A third reader, who wrote none of these changes either, checked them in the same way, by reading. **No test that existed at 871effa lost a run or a seed, and the limits that changed follow a
deliberate change of the product. Two tests that are newer were made more lenient afterwards**, and they are the table's last rows. docs/guarantees.md gave up no earlier promise:
its bound on the time for which a request holds the log now has fewer exceptions. It has a new list of what is out of date until a sweep has finished.

| change | verdict | why |
| --- | --- | --- |
| The ledger's random histories let a search of names list more, and `next_expiry` be early, while a sweep is pending | as strict | With the usual limit, a history of 6 names never leaves a sweep, so the earlier test draws the same numbers and asserts the same. Only the added test is more lenient, as [the guarantee](../docs/guarantees.md#large-removals) is. Neither a missing name nor a late expiry passes. |
| The trail's histories may sweep, and the test of damage may end some grants | as strict | Likewise, only the added tests do. |
| The test that a mass expiry is split was deleted | deliberate, and **gives up a property** | An expiry now takes one position, so its entry in the trail can be larger than a request. After about a million facts, a watcher is told `effects_omitted`. If those are tuples, OpenFGA's `ReadChanges` fails at that position. It did so for every store, and now does only for theirs. |
| The fuzzer repeats a provider's partial operation | stricter | Each part has a budget for 50,000 members, where the whole had one for all. No constant changed. **Its budget of time still grows with what is removed**, so a large removal's constant time is tested only by the length of its delta. |
| An agent that lacks shared memory no longer has to exit | deliberate | It must still refuse and name the whole size, and now also recover. An agent that starts empty with too little room is no longer tried. |
| The harnesses pass `--force` to `init` | as strict | That is the earlier behaviour. One test of the log and one of the cluster use the default. |
| A block whose condition is no longer admitted denies | stricter, and deliberate | The test used to demand an allow. |
| The test of `lifts_lockout` asks `locks_out` | as strict | The function that it asked before differed only for a provider's deactivation, which its 6 names never have. |
| An auditor's fifth unread segment is no longer refused | deliberate, and **allows more** | The pool of 4 is gone. The test demands a 429 within the caller's 384 MiB, and an export for somebody else, where it used to be for the same caller. |
| The tests of bodies' memory go through a real server | deliberate | Their pools are gone. Each still demands a bound, and room for a small request. |
| The tests of admission and the throttle name a lane | as strict | The numbers are the same. A lock-out now has its lane only if every change of its request is protective. |
| The SDKs' `receipt` takes its changes as words; the alerts' test runs a probe; `hostile` has more attackers | as strict or stricter | No assertion was removed. |
| `revoke_all` suspends a subject that it would free: the checker, the simulation, the reference model, and the safeguard's cases | stricter, and deliberate | Each model still gives one exact answer, and an access that such a request used to give is now a breach. The cases that demanded a refusal now use `leave`, and demand that the `revoke_all` leaves the lock-out. |
| The random test of `lifts_lockout` has 4,000 seeds, where it had 2,000 | as strict | It keeps the old seeds and the exact comparison. Fewer requests are refused now, and it still wants 100 refusals. |
| The attack on every route allows twice the budget and 128 MiB, where it allowed the budget and 256 MiB | **more lenient** | An administrator's limit went from 768 to 1,152 MiB and a worker's from 512 to 640, while the strangers' fell from 320 to 256. It offers more than the limit, so it still catches a route with no bound. It would not catch a budget that is twice what SECURITY.md says. 3369777 restored the first limit, which then [failed once](budgets.md#the-allocators-delay). |
| The oracle finishes the sweep before any change to a store's models | **more lenient** | It had found a model's dry run and its write disagreeing while ended blocks still counted. The product is unchanged, and the guarantee now admits that warning. The error is a needless warning, never a missing one, but the oracle no longer writes a model during a sweep. |

| finding | state |
| --- | --- |
| With every place taken, a caller whose newest connection was idle shielded their busy ones. The node would then accept only one connection in 250 ms, from anybody. | fixed |
| While a clock that was ahead had ended grants and the sweep had not finished, breaking the glass under grants said "in force" for a grant that had already ended. | fixed: it is refused until then. |
| Over HTTP/2, a body with no stated length is charged 1 MiB, which is more than a caller's reserve. | open: it matters only once several callers have filled the pool. |
| Ended edges, SCIM's parts, the empty append before a leader's first entries, the refusal of `init`, and replaced agents | no defect found |

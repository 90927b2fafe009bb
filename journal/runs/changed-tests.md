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
| The naive evaluator: a cycle adds nobody | deliberate, and **allows more** | Under `but not`, a cycle used to deny everybody. Now it denies only those to whom a chain of tuples leads, so nobody whom a block names gets in. [OpenFGA can deny there](../../docs/openfga.md). A cycle through the `but not` still denies. |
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
| The right to break the glass is a grant, and holds in every store. So whoever may grant under a parent of `patient:17` can give out any of its relations that cannot deny, with no scope for that store. | fixed: granting it by name needs the right `change`. [SECURITY.md](../../SECURITY.md#what-is-not-covered) says what a role or a move can still do. |

## From 871effa to ab76612

A third reader, who wrote none of these changes either, checked them in the same way, by reading. **No test that existed at 871effa lost a run or a seed, and the limits that changed follow a
deliberate change of the product. Two tests that are newer were made more lenient afterwards**, and they are the table's last rows. docs/guarantees.md gave up no earlier promise:
its bound on the time for which a request holds the log now has fewer exceptions. It has a new list of what is out of date until a sweep has finished.

| change | verdict | why |
| --- | --- | --- |
| The ledger's random histories let a search of names list more, and `next_expiry` be early, while a sweep is pending | as strict | With the usual limit, a history of 6 names never leaves a sweep, so the earlier test draws the same numbers and asserts the same. Only the added test is more lenient, as [the guarantee](../../docs/limits.md#large-removals) is. Neither a missing name nor a late expiry passes. |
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
| The attack on every route allows twice the budget and 128 MiB, where it allowed the budget and 256 MiB | **more lenient** | An administrator's limit went from 768 to 1,152 MiB and a worker's from 512 to 640, while the strangers' fell from 320 to 256. It offers more than the limit, so it still catches a route with no bound. It would not catch a budget that is twice what SECURITY.md says. 3369777 restored the first limit, which then [failed once](../budgets.md#the-allocators-delay). |
| The oracle finishes the sweep before any change to a store's models | **more lenient** | It had found a model's dry run and its write disagreeing while ended blocks still counted. The product is unchanged, and the guarantee now admits that warning. The error is a needless warning, never a missing one, but the oracle no longer writes a model during a sweep. |

| finding | state |
| --- | --- |
| With every place taken, a caller whose newest connection was idle shielded their busy ones. The node would then accept only one connection in 250 ms, from anybody. | fixed |
| While a clock that was ahead had ended grants and the sweep had not finished, breaking the glass under grants said "in force" for a grant that had already ended. | fixed: it is refused until then. |
| Over HTTP/2, a body with no stated length is charged 1 MiB, which is more than a caller's reserve. | open: it matters only once several callers have filled the pool. |
| Ended edges, SCIM's parts, the empty append before a leader's first entries, the refusal of `init`, and replaced agents | no defect found |

## From 9aaba77 to 870c533

A fourth reader, who wrote none of these changes, compared every test before and after, and ran the ones that they then tightened. **One change loosened the fault tests: the longer grace period.
The earlier limit is now tested again, beside the default.** Five tests of the protocol had lost strictness, or had been deleted, while the policy was rewritten. They are restored, and the product passes them.

### The grace period

The default went from 300 ms to 1 s. The cluster tests' workers and the probes of `verify` use the default, so a failover could have become three times slower without breaking promise 16 in any test.
Runs with fixed leases were not affected, because their workers do not wait at all.

| where | what holds the earlier limit now |
| --- | --- |
| Every cluster test under load | Each server has a second worker whose grace period is 300 ms, and its refusals count like the first worker's. As a trial, an agent was frozen for 700 ms: the second worker was refused 47 times, and the first never. |
| `verify` | The rule `Available` also fails if a healthy server keeps a worker waiting for over 300 ms. Trouble that begins after those 300 ms is no excuse. The wait counts from the start of the check, which is a few milliseconds after the lapse. |
| Single checks in cluster tests that have no load, the SDKs' tests, and the probes that use HTTP or neighbours | **Nothing: they wait for 1 s.** They read the same kind of cache as the workers above. |
| The benchmark | **Nothing.** Its count of refusals cannot be compared with a count from before the change, because a lapse of between 300 ms and 1 s now shows only as latency. |

### Restored

| change | what was lost | now |
| --- | --- | --- |
| `a_server_takes_one_entry_however_often_it_fails…` was deleted with its file. | The table of servers remains, and nothing tested that it empties. | It is back, against the new table. |
| `a_feeder_that_fails_after_a_bad_spell…` moved from the penalty to a whole node. | It tried good spells of up to 8 s, where it had tried 30 s. | It tries 30 s. |
| `rare_hiccups_never_add_up…` moved likewise. | It ran for 200 s, where it had run for 1,000 s, and a rare hiccup was late by about 15 ms, where it had been 20 ms. | It has the earlier numbers. |
| `one_servers_many_lagging_caches…` lost the figure that it read. | Its replacement first demanded that those caches lose their leases, and then only that they be warned. | It demands both. They lose their leases after 1.5 s, where the first replacement had asked for 1 s. |
| `a_sudden_bottleneck…`, which is new, was relaxed twice. | The queue could be 4/5 of a round instead of 2/3, and recovery could take 2 s instead of 1 s. | It has its first limits. |

### Left as they are

| change | verdict | why |
| --- | --- | --- |
| `OUTAGE` in the tests of adaptive leases is 2 s, and was 1 s | as strict | An outage must outlast the grace period, or the test could not fail. |
| Stalls that keep coming no longer have to be ridden out with no lapse | deliberate, and **allows more** | A stall no longer lengthens later leases, so each one costs a check a round trip. The test demands an answer right after that, and a lease of 100 ms. |
| One stall doubles one lease at most, and a feeder gives every lease four rounds | stricter | The length must be back after 100 ms instead of 2 s, and is compared exactly at every round. |
| The tests of lengthened rescues, and of feeds that yield to them, were deleted | deliberate | Both mechanisms are gone. |
| The three tests of the write window, two of its throttle, and its mutant were deleted | deliberate, and **gives up a property** | Nothing slows writers to the pace of a starved link any more. The tests of admission remain, with the reserve for lock-outs. |
| The three tests of the node's batch interval were deleted | as strict | `pacing.rs` has the same three cases for the pacer: a queue, frozen subscribers, and distance. |
| A woken link waits for its turn, where this new test first had it send at once | deliberate | The moment is compared exactly, and the report must still wake the link. |
| The tests of one long outage, and of a better ranked node during a long range, moved | as strict | They make the same demands of a whole node or cache. |
| A suppressed server's second new cache is suppressed too | stricter for writes, and deliberate | The test used to demand a lease for it, as another worker's private cache. A worker that starts on a suppressed server now waits with it. |
| The simulation's feed goes through the real pacer, and its nodes probe each other | as strict | No rule of the judge and no limit of a drill changed, and one drill was added. A feeder's round now comes from the pacer and not from the weather, and the simulated fleet is too small to make it long. |
| The simulated node closes a feed link that a cache's predecessor opened | as strict | The simulation was wrong: a real incarnation cannot be fed on another's connection. |
| `bench merge` accepts a run without one machine's results | deliberate, and **allows more** | It used to fail. It now names the machine and succeeds, so a stale answer on that machine would go unseen. A report is complete only if `lost_machines` is empty, which the test demands of a whole run. |
| The benchmark attributes a wait to a fault for 1 s after it, where it was 300 ms | as strict | That can only lengthen the reported recovery. |
| A deactivation ends an administrator's rights under the claim `sub` too | stricter | The test used to demand that the rights stay. |
| The oracle no longer sweeps before a change to a store's models | stricter | This undoes the leniency that the last section found. A write that must wait is sent again after the sweep, as a client would. |
| The fuzzer sends a request again after a sweep | stricter | Every model must now apply in the end, and each attempt is held to the same budgets. |
| The random test of removals also offboards teams and objects, and asks a cache | stricter | The seeds and the threshold are the same, though one of the 12 kinds of change now draws differently. |
| The test of the operators' pages follows their new headings | as strict | It still fails if any command on any of the pages is left unrun. |
| The console's review finds an access unjustified | as strict | The other test of that file now covers a justified one. |

### What running them found

| run | result |
| --- | --- |
| The cluster tests of adaptive leases, the roster, upgrades, enrolment, repairs and suppression, with the second worker | No check was refused to it where none may be. |
| `verify` for 220 s with default flags and the stricter rule | It passed. The machine was overloaded, so only 208,127 checks had no excuse to refuse, of about 4 million. |
| `a_server_that_freezes_passes_through_every_state…`, which nobody had changed | **It failed with adaptive leases**, through 60 s of freezes. A cache was called lagging once a write had waited 100 ms for it, and by then its lease of 100 ms had run out. The product now says so after 50 ms, and the test is unchanged. |
| All 30 mutants of the simulation, and the 12 of the ledger and the log that were added or edited | All were caught. One edited mutant, `model-acknowledged-early`, needs `verify` and was not run. |

## From a39bf572 to 935abfbe

A fifth reader, who wrote none of these changes, checked them. **Three tests were changed after they had failed. Each time the test was wrong, and none became more lenient.**
Two of them were new, and were changed before their first commit, so their earlier form is known only from their authors' account. The reader ran the tests of strangers, and only read the rest.

### Changed after a failure

| change | verdict | why |
| --- | --- | --- |
| The busy node of `test_no_write_outlasts…` takes 0.5 s for every write | as strict | The test was wrong: with no backlog all 60 writes were answered in time, so there was nothing to cut short. The timeout and the assertion are the same, and a client that waits while the node answers others still fails. |
| The console's test of a tuple that follows the directory names the whole tuple | stricter | The test was wrong: a second row rightly names the same group. The same text is demanded, of a row that must now also name the user and the relation. |
| `a_server_that_goes_back_to_its_first_choice…` makes no grant before its load | as strict | The test was wrong: the load ends by demanding an export of exactly what it wrote. It still checks every answer. |
| The same test waits for 11 s before it begins | as strict | The test was wrong: for up to 10 s after the restarts of its setup, a server's feeder need not be its first choice, so it might never go back there. The wait precedes every fault, and no refusal is allowed. With each turn dropping the link and the dials again, both tests of that file failed. |

### Other changes

| change | verdict | why |
| --- | --- | --- |
| A malformed check must say `error`, where it said `refused` | deliberate | The comparison is as exact, and it still must not be retryable. |
| A check of a name that two stores have | stricter | It must exit with 2 and say `error`, where any failure passed. |
| The frame that a cache may not send has 256 bytes, where it had 32 KiB | stricter | It follows the lower limit. |
| The tests of a drain and of the provider's offboarding | stricter | They only gain assertions. |
| The console's page `offboard` is called `suspend` | as strict | Only words changed, and the renamed file still runs again with fixed leases. |
| The SDKs' stand-in can trickle | as strict | The other tests get the same replies as before. |

### What reading the new code found

| finding | state |
| --- | --- |
| While every new dial failed, each message on a cache's old feed link ended the backoff between dials. | fixed |
| Ranges and grants from a feeder that the replica has left, and reports to it | no defect: a range must continue the history, and a grant must answer this incarnation's request. A new link begins with the latest report. |
| A dead feeder | no defect: it is left as soon as before. But if a slow feeder is left for a node whose handshake hangs, the slow one's messages hide that until the dial times out after 5 s. |
| An SDK's attempt that its timeout cuts short | no defect: all four clients say `unknown`, and only a failure to connect says `not_applied`. The new test does not assert the outcome, and allows 2.9 s for a timeout of 1 s. |
| 20,000 single writes at once | no defect: time in the queue always counted, and [the slowest such burst](../retry-budgets.md#a-burst-through-each-client) took 21 s of the 30. **In one that outlasts the timeout, more writes now end as `unknown`**, since a write that leaves the queue at the last moment is sent and then cut short. |
| `test_an_attempt_outlasts_its_timeout…` has the stand-in that once formed no backlog. | fixed: it could pass without testing anything. Its backlog now always forms, and it asserts that an attempt outlasted the 3 s. |

## The last changes before 0.2

A sixth reader, who wrote none of these changes, read them and ran nothing. They are those since 009942fe, and five earlier ones. **One rule of the checker became more lenient, for a sound reason.**

| change | verdict | why |
| --- | --- | --- |
| A muted server may use one late adaptive lease (bba72c2e, c46dc0dd) | more lenient, justified | By T7 that lease includes the time held, and writes wait it out. The allowance is 100 ms plus stalls, or 2 s while a relay may be unable to grant, and only while a look shows the lease. The rules for fixed leases and for stale answers are unchanged. |
| The simulation's judge of holds (2a941bc7) | stricter | It excused 4.5 s after a restart or a change of roster, and now excuses only a receipt that admits its doubt. It also bounds the total. It would not notice a doubt that never ends, which the protocol's tests do. |
| A disputed receipt says 8 closed and 2 unconfirmed, where it said 10 and 2 | stricter | The old figures counted two of ten holds twice. |
| An abandoned hold has left the test of released ones (dd737374) | deliberate | It now counts, and has its own test. Each attempt there fails on a clean receipt that comes early. |
| The console's live view (7c95596d), the lone deaf server (09322147) and the advice to excuse | stricter | They gain assertions, or are no longer expected to fail. |
| The tests of datagrams (d8fab4cd) | removed | Their mechanism is gone. |
| The mutant `write-ignores-closing-holds` | as strict | It makes the same mistake in the new code. |
| Schemathesis skips `/v1/holds/streams` (6bb94768) | narrower, justified | The reply never ends. Tests of sessions open that stream, but none compares it with its schema. |
| The simulation's command runs 920 seeds, where it ran 620 (6bb94768) | justified | It keeps every earlier seed, and the comparison is as exact. More seeds do make the command's demand for coverage easier to meet, but that is not this test's subject. |
| The full disk's filler does not compress (43130d20) | as strict | The room, the number of grants and the assertions are the same. |
| The backup's proxy spoils every segment in a read (009942fe) | as strict | The test was wrong: a second segment in the same read got through whole. |
| Owners no longer reach `/v1/audit/explain` (9a1ad5c6) | stricter | The list is exact, and the route was closed on purpose. |
| The new test of a crowd's leases starts quick, turns slow and writes more often (5919cb08) | justified | The stall and the demand for no lapse are the same. It now also watches the 500 ms after the stall. |

# Tests and promises that changed on the way to 0.3

A second reader who wrote none of it compared the versions by reading, and built and ran nothing. That covers the checker, the simulation, the oracle, the harnesses, the mutants, CI's stages and the existing tests. It also covers the guarantees, the limits, the threat model, its gaps and the README's known issues.
New tests were read only where they replace an old one. The golden files were not read.

A change is *loosened* if something passes that failed before. It is *deliberate* if the product changed on purpose, and the test demands the new behaviour as exactly as the old.

## From `aab1c9f3` to `328c3534`

No test was loosened without need, but two promises were narrowed.

### Promises and limits

| commit | change | verdict |
| --- | --- | --- |
| `a5a482db` | A large request whose 10 plans are spoilt is one entry without fuel. The limits allow it 1 s, and longer for somebody in over 10 million groups. | **Narrowed**, to mend starvation. Lock-outs wait for that entry, and the exception is [a mended bug](../offboarding_from_millions_of_groups.md) that comes back as a limit. No test holds it to 1 s: the fuzzer allows over 2.5 s for 250,000 items. [The one run of that size](../../starved-requests.md), overloaded and in the tests' build, kept a lock-out waiting for 3.9 s. |
| `3f430f4a` | A scoped server learns the name of every present or former SCIM user. | **Narrowed**, so that a denial reaches every spelling. It used to learn only who is suspended or in a group. No test had to change, since the oracle lets a scoped copy have any subject's name. |
| `e6396d00` | A worker that is root no longer believes whoever came first. | Wider. One that shares a group with that user still does, and that is still called a limit. |
| `3376c710` | No scope can hand out the right to break the glass. | Wider. A role that it has granted can still gain that right later. |
| `4aab3c54` | The assumption about old nodes drops the absent server and the site of over 16. | Wider, by rule H7. |
| `b28edd3b` | Every `excuse` starts a new history. | Deliberate. A plain one now ends all tokens too. |
| several | 25 Rust tests are expected to fail, where 3 were. | The README still lists only its 5 known issues. |

### Tests

| commit | test or rule | verdict |
| --- | --- | --- |
| `29cca745` | `Refuse` gives a muted server no extra time. | Stricter. It undoes the first loosening of the earlier range. |
| `f9caf96b`, `3f430f4a`, `f1baf3d5`, `471b1682` | The oracle has troubled stages, names in capitals, and new rules for spellings, removals and shortened blocks. | Stricter. The new excuse for `unverified` is also a duty. An explanation may follow either spelling, which is deliberate. |
| `b28edd3b` | 5 tests of the log that used a plain excuse | Deliberate. Three now reach their old state by putting watermarks back, and one no longer has 10 tries. A new cluster test covers the excuse beside an old disk. |
| `a5a482db` | G6 lets writes through after every spoilt plan, and not only the first 8. | Deliberate. G7's tests now show that a job ends. |
| `f1baf3d5` | In 2 tests, a member whom the provider takes out of a blocked group stays blocked. | Deliberate. Such a move now needs an administrator. |
| `a04176ec` | An import of an expired line exits with 0, where it was 3. | Deliberate. The line is left out, and the export is compared. |
| `d75b5c6d` | A plan beside a hidden group fails, where it succeeded. | Deliberate. It could lose a block. |
| `fd398a6a` | After a restore, repeating a revocation no longer lets the successor in. | Deliberate. The test demands the refusal, and enrols it again. |
| `9b0841d5`, `35b30338`, `47c52a5d` | An empty list of members is an error, a held cluster gives SCIM's reads a 429, and a repeat is refused for longer. | Deliberate. |
| `716ac835` | The test of a frozen leader drains one node, where it drained two. | As strict. That drain waits for the old leader. |
| `4aab3c54` | A restore gets no route to the running node. | As strict. Only so is it still the server that gives the node away. |
| `44224ed2` | The test of submissions has its own loop of attempts. | Deliberate. The loop has moved to the node. |
| `4062ebee`, `f1baf3d5` | An old release's export is expected to gain 2 suspensions. | Deliberate. The rest is compared line by line. |
| several | 5 mutants, the SDKs' drivers and nginx's test | As strict. Other tests only gained cases. |

## From `a1a4c50e` to `aab1c9f3`

`Fresh` and `Prefix` are unchanged, and so is the line of every existing stage of `verify`. No mutant was deleted.

### Loosened

| test or rule | was | is | what it may hide |
| --- | --- | --- | --- |
| `Refuse`, for a muted server with an adaptive lease | One lease | 100 ms more, or 2 s during a fault of nodes or relays | [A server that outlasts its lease](../muted_server_answers_past_its_lease.md). Undone by `29cca745`. |
| `Available`, for a server that has lost its site's relays | A fault in a round's first 300 ms excuses its wait. | So does one during its whole detour. | It followed [a failed run](../healthy_servers_stall_on_a_full_machine.md), in which a check had already waited 1 s when the majority was killed. That wait now passes. The change is consistent, but only because the detour is allowed so long. |
| the Kubernetes manifests | Nodes and agents must be able to open the host's clock. | The assertion is gone, and the chart's `hostClock` is off. | It is on purpose, but by default each check on a virtual machine then makes a round trip. A real API server replaces the manifests' other tests. |
| the oracle's trail and verdicts | The trail names each tuple that changes, and `unverified` needs a cause in the tuple's store. | Shared tuples are exempt when a store is bound or unbound beside another, and any bound store may be the cause. | A missing record of a binding. It follows from shared memberships, and the trail of a bound store is now compared more fully. |
| the simulation's `storm` | Partitions have random sides. | A quarter of them split the nodes instead. | It adds a fault, but gives old seeds other runs. So a seed that once failed and now passes shows little. |
| Schemathesis | All endpoints but the watch | Nor the new stream of holds | A server error on that route. |

### Promises and limits

| change | verdict |
| --- | --- |
| In a site of over 16 servers, every running relay must reach a new node after a restore. | **Narrowed**: a stale answer became an assumption. Undone by `4aab3c54`. |
| The README no longer says that an open bug can give a stale answer beside old nodes. | **A bug called a limit.** [The stalled server](../stalled_server_misses_restore.md) was mended only in the later range. |
| The guarantees lose their table of known defects. | Three of its 4 were mended, and their tests now pass. [The stalls](../healthy_servers_stall_on_a_full_machine.md) left the known issues although not all were traced, and one was settled by changing the checker. Nothing says any more which promise a known issue breaks. |
| 5 new known issues | Two have no test. The slow move of a large site is a regression against promise 16. |
| A write that takes a hold away may wait 1.25 s more, and `Wait` allows that. | Deliberate. It applies only to those writes, within promise 5's 2 s. |
| [The gaps in security](../../../docs/security-gaps.md) | All were moved from the threat model, and none is new. But these are **bugs called limits**, since a design could avoid them: a long lock-out waits behind staged requests; an expired node key can retire the cluster; a reader can occupy both threads for searches; an export holds more than it is charged; strangers' frames are charged to nobody; https clients know of no revocation. |
| A name that only ended facts mention counts as known. | An old bug called a limit. `205fdd1f` mends it for the safeguard, though the limits still say otherwise. |
| An owner's model can block a group, and so make a safeguard refuse an administrator's `leave`. | A new limit, which reaches beyond the owner's stores. |
| The limits no longer say that a held cluster stops a provider's read, or that some deployment files have never run. | The first was still true until `35b30338` made it a 429. |

### As strict, stricter or deliberate

| test or rule | verdict |
| --- | --- |
| `Available` while the nodes are split, and the test of expiry without a leader | Restored. |
| `Wait` beside a large request | Stricter. Only a request of over 1,000 changes still gets 3.25 s. |
| `Refuse` in an outage, with `--lease 500ms` | Stricter: 824 ms for 2 s, unless a line may have been slowed. |
| `OutOfScope` counts as a reply | Deliberate. The new rule `Scope` judges each. |
| the mutants | 4 are back, and those whose code has moved follow it. |
| a distant cache, and a provider's large rename | Stricter. Both were expected to fail. |
| the tests of stages | Deliberate. A guard is one more entry, and 4 cases now demand that the first commit decide. |
| a full disk, torn logs and the spoilt backup | As strict. The log is compressed, so the data is noise. The proxy spoils every segment. |
| the pace of snapshots | Deliberate. An import leaves a shorter replay. |
| the fuzzer's bound stores | Stricter: 30 for 2. |
| the simulation's command has 920 seeds, for 620 | As strict in what it compares. |
| receipts' `holds`, the route for service accounts, and the benchmarks' flags | Deliberate. |

## From `9d150b92` to `75269bdb`

A second reader, a model that wrote none of it, compared the existing tests, the oracle and the mutants by reading, and ran none of them. The false verdicts that the table mentions were shown on the real programs.

| commit | test or rule | verdict |
| --- | --- | --- |
| `18abd9f7` | The oracle's `has_cause` excuses `reached_nobody` for any unchanged removal that is no exact repeat. It used to demand that the subject was nobody. | **Loosened** by more than the product changed. It does not ask that any name is unknown, so it may hide a false alarm on a removal whose names are all known. A deactivated user's repeat is excused too. |
| `18abd9f7` | The oracle excuses `reached_nobody` for a `revoke_all`, a suspension or a written tuple whose user `has_nothing_to_lose`. | **Loosened**, partly of need. It ignores what the user once had, takes a tuple that both grants and denies for nothing, and does not ask that the written tuple is a block. It may hide false alarms on former holders and on members of a group that can be blocked. |
| `18abd9f7` | The ledger's `assert_people` accepts a `reached_nobody` that `may_be_unknown`. | **Loosened**: an exact list is now a bound. For a name with no present fact either verdict passes, so it sees neither a forgotten repeat nor a verified stranger. |
| `18abd9f7` | The oracle has `takes_from_stranger`. | Stricter. It covers only lone removals from users whom no step has mentioned. So it misses blocks, a renamed group's old name and a name that only a mistake has used, which are all still verified. |
| `aecb54b6` | The oracle has `left_by_pinning`, and excuses `unseen` in any store whose models differ. | Stricter for lone changes of `treats` and `blocked`, which leaves out a ward's removal that is still verified. **Loosened** for alarms: the model that is named need not leave any access. |
| `18abd9f7` | The replay in `archives.rs` drops the lines with `nobody` before it applies them. | Slightly loosened. They are the harness's own writes, and `undoing.rs` applies such lines. |
| `18abd9f7` | `held.rs` and `undoing.rs` expect exit code 3 from `apply later.jsonl --allow-unknown`. | Deliberate. `held.rs` bounds the warnings. `undoing.rs` does not, so another cause of that code would pass. |
| `18abd9f7` | 2 tests of owners, 2 of receipts, `releases.rs` and the helper `hospital` | Deliberate. An unknown name now exits with 3. One owner's test revokes another tuple, to keep its success. |
| `18abd9f7` | 5 tests in `alarms.rs`, and 1 in `verdicts.rs` | Deliberate. Strangers must now be unverified with no guess, and the other cases get known names. A newcomer's block is now an alarm. |
| `88710f32` | `lifting_a_block_that_reaches_only_rows_is_never_verified` | Deliberate. Its 2 verified cases are now unverified, but it tells them apart by `now_allowed` and `unseen`. |
| `88710f32`, `aecb54b6`, `18abd9f7` | 7 tests in `blind_spots.rs` are no longer expected to fail. | Stricter. |
| `644a385b` | `a_change_of_case_lifts_no_block` expects a third excluded spelling. | Deliberate, and as exact. |
| `644a385b`, `73037e91` | The sweep's test counts records, and the copy's test has 2 more people. | Stricter. |
| `75269bdb` | The backups that aim at a stage overlap. | As strict. Only the aim changed. |
| `75269bdb` | 3 mutants follow their lines. | As strict. Each makes the same fault. |

Two things changed after that reading. The oracle no longer excuses an alarm on a removal whose names all stand, or on a written tuple that cannot deny. The other loosenings remain.
The backups that aim at a stage now go to the leader, ahead of the request. Another reader found that their own entries could pass for the stage's, so the test also demands that the backup is within 25 entries of the commit.

## From `58df7cbf` to `75bc1af8`

A second reader, a model that wrote none of these changes, compared the existing tests, harnesses, oracle, checker, simulation, mutants, stages and promises by reading, and ran none of them. It leaves out its own `2ab4ac25`, which changes no existing test.

### Loosened

| commit | test or promise | what it may hide |
| --- | --- | --- |
| `58a644bb` | The fuzzer takes the shortest of up to 5 timings of a receipt, against the same budget. | This is a rerun until it passes, within a bound. Work that is always over the budget still fails. It hides work that is over it only the first time, with cold memory, which is the only time that a node does it. It also hides work that is over it in most runs. Memory is as strict, and applying is still timed once. |
| `1d7e4fa3` | The expected failure about deleting a bound store demanded a hold that is revoked for its true reason, and so counted. The plain test demands a wait of 1 s and any receipt but a clean one. | The old assertion would still fail: the server sends no tally. docs/receipts.md now lists it under `servers_unheard`, which does not affect the verdict. So **the promise is narrowed**, and a receipt can be verified beside a session that is stuck. |
| `1d7e4fa3` | `Holds` lets a receipt count as closed a session that ended as `not_current`, and the harness now always confirms those. | Of need, since the product counts them. The session must still have been confirmed and over. But no run leaves such a session open, which is the mended case, so only one cluster test has it. |
| `1d7e4fa3` | The harness waits 20 s to take a hold, where it waited 1 s. | Nothing was judged by that limit. A hold that is slow to be granted now makes for fewer sessions. |
| `2a40f41f`, `90e74c47` | Without a clock, `Available` gives a check 3 round trips more, and each further check of its round 1.5. | No earlier stage had both lines and no clock. In the new one, at 85 ms, a check without relays may take 980 ms, which is nearly the grace period, so that stage shows little but refusals. The 3 round trips are allowed even while nothing has failed. |
| `f88a6124` | The tests of failing nodes take "has been drained" for a drain that is done, and then force it. | Of need after a freeze, and not after a kill. They no longer see a claim that outlasts a restart. Two tests in `roster.rs` do. |
| `63f028ab` | The oracle's `takes_from_stranger` leaves out the deletion of a tuple that cannot grant under some model. | A verified deletion of a stranger's block, which denies too much and lets nobody in. It is otherwise much stricter. |
| `df388a45` | For a block, `left_by_pinning` looks at the checks of all users, and no longer at that of the blocked group itself. | A pinned check of a userset with no members. It is otherwise stricter. |
| `d115c203` | The test of a deleted region directory deletes again if the agent has just written there. | Nothing of the product's: that race was the test's own, and any other error still fails it. But it is not known that this race, or the product's, is what failed in CI. |
| `653ac541` | An owner's replies are compared without the lines `{"stage": "committing"}`. | A leak through how long a write takes, which the test never aimed at. A line that says any more is still compared. |
| `abd39ccb` | docs/sites.md: servers of a site of over 16 refuse until their turn, if their one node fails together with the running relays. | It is what remains of a wider bug, and promise 16 has no such exception. Since `9e6e5c7c` a test is expected to fail for it. |
| `5ad9b149` | By H5, a node no longer believes a record whose signer has expired. | It closes a hole. In return, a server whose record has outlived its signer retires no old node. |
| `b9114f59` | docs/limits.md: a change of models or of a binding also waits for the sweep after a large request of any store's tuples. | **The limit is wider**, although the product waits in fewer cases than it did. A rollback that takes access away can still miss the 2 s there, because of another store's import. The new test demands that refusal, and is no expected failure. |

### As strict, stricter or deliberate

| commit | test or promise | verdict |
| --- | --- | --- |
| `09d5ba19` | `with_exact_counts` replaces `assert_counted`. | Stricter: one of 3 plays must be exact, and all else must hold in each. A fault that fences in half of the plays still passes 7 times of 8. In the test of 150 rounds, a replay resends the same request, so it is a retry and shows little. There, 3 fenced replies in a row fail the test, which a busy machine may cause. |
| `2a40f41f`, `90e74c47` | With a clock, `Available` bounds each check without relays, besides its round. | Stricter than at the start. The second commit takes back most of the first: 6 round trips, for 1, whether or not the server's node has failed too. So the checker would not notice a lifeline that does nothing. The protocol's tests would. |
| `abd39ccb` | The drills `slow_cache` and `dead_relay` | Stricter. Both earlier loosenings are undone. |
| `abd39ccb` | The drill `slow_node` | Stricter. Only the restarted cache is excused, until its first lease. |
| `abd39ccb` | The protocol's world and the simulation keep only the links that a cache wants. A lapse has 200 ms, for 900. 4 expected failures are plain tests. | Stricter. A new cache may be 50 ms without a lease, but after 0.6 s and not 2.5 s. |
| `63f028ab` | The ledger's `assert_people` demands an exact list again. | Stricter. It follows the product's rule, so it cannot show that rule wrong. |
| `63f028ab` | The oracle's excuses for `reached_nobody` go by what a name has held. | Stricter for former holders. Deliberate for names that the provider has given up, and for a repeated offboarding, which is now verified. |
| `df388a45`, `6d43780e` | The oracle excuses `unseen` only if an older model may give something. | Stricter, although the second commit widens it again. One condition or wildcard anywhere in the store still excuses every alarm. |
| `63f028ab`, `df388a45`, `d2ac6d45` | 5 expected failures in `blind_spots.rs`, and that of enrolment tokens, are plain tests with more cases. | Stricter. |
| `6637ecbb` | The tests of a release mark the requests that repeat left-out ones. | Deliberate. The release no longer guesses. |
| `56fe6dc5` | The test of a held cluster issues its token after the restore. | Deliberate. A restore ends earlier ones, which a new test demands. |
| `f88a6124` | A drain's claim lasts until its node has restarted. | Deliberate, with the same 3 cases. |
| `70f9f58b` | A refusal for an overdue expiry must come within 500 ms. | Stricter, though one quick refusal in 60 s is enough. |
| `7f2a47a4`, `4585e5ab`, `90d81117`, `956124d8`, `8c7f5655` | Helpers follow new fields and signatures. The reference model numbers its requests by their time. | As strict. |
| `653ac541` | The mutant `check-is-refused-at-an-expiry` follows its line. | As strict. |
| `58a644bb`, `50413a1f` | The fuzzer's tests weigh 2 cores. The stage `verify-sites-no-clock` is new. | The first spares them some load, with the same budgets. The second is stricter. |
| `90d81117`, `d2ac6d45` | SECURITY.md and its gaps: what a relay forged, and an enrolment token after a restore | Wider promises. docs/guarantees.md is unchanged. |
| `55d1a8c6` | One test of filters expects `any_case`. Another compares the plan with checks, in place of a list of spellings. | Deliberate, and stricter. Real databases are tried only with names in ASCII. |
| `189880f0` | The oracle's provider leaves a tombstone only if a team is really blocked, and moves those of typed spellings. | Deliberate, and as exact. It follows the product's new rule. |
| `b930583a` | An old release's export gains 3 lines. The list of people is taken from the new export. | Deliberate. The test first demands exactly which people those are, so only their order is free. |
| `b930583a` | 2 tests count the new lines of a copy. That of the longer block deletes the briefer one first. | Deliberate. A copy now keeps both blocks. No step of the oracle or the fuzzer has the 3 new kinds of change. |
| `189880f0`, `b930583a`, `98f4f8bd` | 5 expected failures are plain tests. | Stricter. That of a split allows `HOLDS_CURRENT_FOR` beyond the cover, but at every moment and not only the last. |
| `9e6e5c7c` | The test of stateless relays waits for a new grant. That of a silent cache gets a site, and 1 ms for its line. | Stricter. Each could pass without its fix. |
| `a269fd44` | The expected failure about a relay that is called lagging is a plain test. | Stricter. A frozen relay must still be called so. |
| `4d8eedf2` | `assert_people` takes a former holder with a typed name for somebody. | Deliberate, and still exact. |
| `7be96e73` | The tests of a scoped server's sessions have the usual leases, and that of a retry after a skip demands that the request applied. | Stricter. Two of them had passed without their fixes. |
| `75bc1af8` | The test of changes on a ward has 3 more pairs of models. | Stricter. |

## After that reading

[A later reader](third-reading-of-0.3.md) found both sound.

- The test of 150 rounds has its old count again, as the reader advised: at least 136 of its writes must be exact.
- `an_operator_who_is_locked_out_cannot_enrol_a_server_with_a_token_from_before` demanded that a token work again once its issuer is resumed, which is [a mended bug](../ended_enrolment_token_returns.md). It now demands the refusal, and that her new tokens work until she is dismissed.

# The oracle

**Decision.** One randomized test holds checks, lists, receipts and every other tool to a brute-force reference model. It drives the node's state
machine directly, with no network or log. [docs/testing.md](../docs/testing.md#the-oracle) says what it demands.

**Status: stands.**

## The problem

[The review of a6aca4c](review-of-a6aca4c.md) found 21 ways in which somebody had access that they should not, or a tool said something false. The evaluator was sound in nearly all of them.
The tools around it had been built for grants, and each had been tested against its author's own idea of it. Our random tests were split in the same way: one for grants, one for
models, one for SCIM and one for the audit trail. The defects lay where two of those met, such as a provider's deletion under a model that separates duties.

## How it drives the product

| option | what it reaches | why, or why not |
| --- | --- | --- |
| Real nodes on loopback | everything | Not built. A node's start, its leases and its 50 ms polls would take seconds for each history, and a test cannot move its clock. |
| A real node in the test's process, through its router | the handlers too | Not built. Every question is a barrier in the log and crosses several threads. A node never frees its runtimes, so histories would have to share one, and could not be replayed alone. |
| The ledger alone | no rights, SCIM, trail or breaking the glass | That is what we had. |
| **The state machine, through `Standalone`** | all but the handlers | A history of 28 steps took 55 ms of CPU in a release build (100 histories, on a busy machine). |

The price is about 150 lines in the node's crate, and that a mistake in a handler is out of reach.

## How it knows the truth

The reference model was written from the documents and from the rules that had been agreed for the fixes, while the fixes were being written. Its author also read the product's code
around SCIM and receipts, so it is less independent than [the checker](judging-from-outside.md). Two things make up for that:

- The invariants are judged on the answers alone. They would catch a rule that the product and the reference model have wrong in the same way.
- Receipts, lists and explanations are not predicted. Each statement is tested for truth, and each surprise must have some statement.

Where the documents leave open whether a request is refused, as with a name that may need a hand-over, either is accepted. The effect of an accepted request is always fixed.

## What it found

| what went wrong | the fix | test |
| --- | --- | --- |
| OpenFGA's `on_duplicate: ignore` made a tuple permanent that was to expire. | A duplicate with another expiry is a 409, like one with another condition. | `a_rewritten_tuple_never_loses_its_condition_unasked`, and the oracle |
| After `suspend user:ana`, the provider's deletion suspended `ana` as well, and `resume user:ana` no longer undid its `suspend`. | Only a suspended group calls for that. | `deleting_a_suspended_user_adds_no_suspension_that_the_resume_would_leave` |
| The provider renamed a group to its parent's name, which put a userset in itself. The store's export could not be imported. | The rename drops that tuple. | `a_group_that_takes_its_parents_name_is_not_put_in_itself` |
| A block whose condition was no longer admitted went on blocking, but `explain` and receipts showed an exclusion without it. | It is among the `tuples`. | `a_tuple_whose_condition_is_no_longer_admitted_still_blocks_and_grants_nothing` |
| Unbinding a store that was not bound counted as a change. | It is `unchanged`. | `a_binding_that_is_as_asked_is_unchanged` |
| The proof for a userset in a cycle of groups went round the cycle, and left out its last tuple. | It went with the old evaluator. | the oracle |

It also found that `revoke_all` after a deletion of the only block counted as a change, which had been noticed just before.

## Our wrong guesses

The oracle's first demands went further than the product in these cases. We judged the product right in each, and the documents now say so.

| we demanded | but |
| --- | --- |
| `excluded` only if the user would have the access without the block | The new evaluator stops at whichever side settles first. The oracle demands instead that the tuples shown prove the block. |
| a finding when a block on a userset changes that userset's own check | A block is judged for the people in it. The oracle demands that for each member. |
| a finding when somebody leaves a team, and is still in a larger one | That is so for `leave` as well. |
| a finding for what a later change of the same request puts back | That is no surprise to the sender. Some such cases are reported, and some are not. |
| that `revoke_all` makes way for a write with no condition, in the same request | The write is refused, which fails closed. |
| `reached_nobody` only if nothing is lost | It means that no known person is locked out. A team's own grant, or what `user:*` gave, does not count. |

Somebody who had not written the oracle then went through those six, and asked of each whether it hides an untrue statement.

| relaxed demand | judgement |
| --- | --- |
| `excluded` | It stays. The commands and the console say only that the rule excludes the user, which the oracle proves. Neither says that lifting the block would give access. |
| a userset's own check | It stays. No person's access is left out. |
| a larger team | It stays. She is in that team by a way that the change did not name, and the demand still covers all that the smaller team gave. |
| what a later change puts back | **It is restored for `suspend`, and found a defect** (below). It stays for `revoke_all` followed by grants, which is the documented way to replace what somebody holds. |
| `revoke_all` making way | It stays. The refusal is true of the state before the request, and nothing applies. |
| `reached_nobody` | It stays. It errs towards `unverified`, and is still refused if a known person loses anything of their own. |

With `ana` suspended, the request `suspend user:ana; resume user:ana` was `verified`, although the grants of the literal name `user:ana` still worked. The receipt asked
whether the subject had any suspension, and now asks for the one that the change made.

## An offboarding ends no lock-out

At first the oracle exempted one case from "a removal never gives access". `revoke_all` took a name out of its groups, and so out of the reach of a group's suspension. A team's members then had their own grants again,
and a person had what `user:*` gives. Only the safeguard `lifts_lockout` refused that, and over HTTP it is off unless asked for. The exemption is gone. We weighed these options, and built only the last.

| option | why not, or why |
| --- | --- |
| Always refuse such a `revoke_all`. | A removal must not fail, and one such name would reject a whole offboarding. |
| Spare the membership, as for a provider's deactivation. | The group's `resume` would give a removed person the group's grants back. |
| **Suspend the subject in its own name.** | A provider's deletion does so already. The price is a suspension that outlasts the group's, so the receipt reports it in `still_denied`. |

Each `revoke_all` is judged when its turn comes, on the draft of memberships that the safeguard already had. A request that has one therefore looks up its names once more. We have not measured that.

## The defects put back

Each is a [mutant](../xtask/mutants.toml) under its name in the review. The old code is gone, so a mutant brings back the behaviour, and not always the cause.

| defect | the oracle's complaint |
| --- | --- |
| `recreated_user_inherits`, `deleted_group_keeps_access` | A check is allowed by a tuple that should be a tombstone. |
| `rename_undoes_revocation` | Deleting a bound tuple by hand is accepted. |
| `rebinding_keeps_leaver` | A membership outlasts its binding. |
| `suspend_misses_typed_user` | The preview of a typed name's suspension misses its access. |
| `suspended_team_stays_in` | The receipt is `verified`, and a member is still allowed. |
| `revoke_leaves_access_exits_0` | The receipt is silent about a check that is still allowed. |
| `lifted_block_unreported` | The receipt is silent about a check that is now allowed. |
| `break_glass_opens_nothing` | A request succeeds that opens nothing in the store. |
| `holders_says_no_access` | An allowed check is missing from a list. |
| `audit_misses_tuple_names` | A search misses a step. |
| `two_stores_one_name` | A check by a shared name has an answer. |
| `renamed_parameter_widens`, `timestamp_keeps_offset` | A check has the wrong answer. |
| `ignored_duplicate_widens`, `duration_drops_tail` | A request is accepted that should be refused. |

`revoke_leaves_access_exits_0` survived its first 1,000 histories, because a random deletion almost never named a check that was allowed. The generator now aims some deletions at those.

These 5 are out of its reach:

| defect | lies in | test |
| --- | --- | --- |
| `left_out_stops_at_gap` | the command `restore` | `a_file_of_left_out_changes_that_spans_a_gap_or_damage_is_called_incomplete` |
| `neighbour_keeps_the_worker` | the worker | `a_false_claim_is_dropped_with_its_neighbour_but_only_after_the_longest_lease` |
| `foreign_neighbour_is_believed` | the worker | `a_neighbour_of_another_cluster_is_not_believed` |
| `scoped_admin_reads_groups` | the handler of `POST /v1/changes` | `a_receipt_tells_nothing_to_an_administrator_who_may_not_read` |
| `names_steer_the_terminal` | the commands' output | `no_name_steers_the_terminal_or_forges_a_line` |

## The bugs that it missed

Later we went through [the mended wrong answers and security bugs](bugs/README.md), and picked those whose cause lay in code that the oracle drives. It had been extended for only 2 of them, and had itself found [a third](bugs/import_marks_a_retired_block.md).
Each mutant below undoes a fix, or a part of one, and the oracle caught each within its ordinary 1,000 histories.

| bug | what the oracle gained | mutant |
| --- | --- | --- |
| [A removal](bugs/suspend_verified_beside_typed_grant.md) or [a `leave`](bugs/leave_misses_typed_names.md) was verified beside another spelling. | It had gained this with the fixes. | `removal-ignores-other-spellings`, `leave-ignores-other-spellings` |
| [Half an import lifted a block](bugs/half_an_import_lifts_block.md), and [a copy lacked the lock-outs](bugs/export_and_import_give_access.md). | It imports into an empty cluster, and asks every check after each line. | `half-an-import-lifts-a-block`, `copy-lacks-the-lockouts` |
| An overdue grant [allowed](bugs/expired_grant_outlives_leader.md), and an overdue tuple [failed a check](bugs/overdue_tuple_fails_a_check.md). | At each wait, it asks every check before the expiries are committed. | `overdue-grant-allows`, `overdue-tuple-fails-a-check` |
| [A new condition had no effect in the trail.](bugs/read_changes_misses_condition.md) | It follows the trail's effects on tuples. | `new-condition-has-no-effect` |
| [An offboarding beside a first tombstone depended on its size.](bugs/offboarding_beside_first_tombstone.md) | It sends that request. | `first-tombstone-is-not-foreseen` |

So extended, it agreed with the product on the 20,000 histories of seeds 4,000 to 24,000.

The other bugs in the state machine stay out of its reach, and have only their own tests:

- The security bugs need administrators, tokens or scopes, of which the reference model knows nothing.
- [A binding's copy](bugs/binding_copies_access_before_block.md), [a block during one](bugs/block_verified_during_copy.md) and [a very large offboarding](bugs/offboarding_from_many_groups_suspends.md) need thousands of memberships.
- Its names have no slash in [a type](bugs/lockout_misses_slashed_type.md) or [a user](bugs/deactivation_misses_slashed_name.md), and its models put no block on a group's own relations, which the other half of the bug about imports needs.

## The long run

**The ninth run was clean: all 288,000 histories of seeds 0 to 288,000 agreed**, in parts of 1,000 that each met every kind of change and of statement. It was of the commit
`oracle: let the sweep catch up before a store's models change`. Its seeds include those that had failed, so it does not show that no other seed can.

Three early attempts were stopped at their failures, which are in the tables above. One more was the reference model's own: it lacked the rule that a tuple whose condition is
no longer admitted still blocks. The fourth was a release build on a machine whose load was over 150, and was given up after 46 parts of 1,000 seeds had passed and 3 had failed.
The later runs were of the test profile, on 6 machines of 8 cores, where a history took 55 to 70 ms. Half of their seeds take the way of large removals.

| run | seed | what failed | whose mistake, and the fix |
| --- | --- | --- | --- |
| 4 | 44958 | The receipt was silent about a `leave` after `revoke_all` of the same group, by somebody who was in it only through another group. | The product's. That `leave` is now judged. |
| 4 | 45821 | A deletion left a tombstone where none was expected. | The reference model's. Importing a tombstone marks its kind as one that can deny. |
| 4 | 50332 | A profile showed `can_deny: false` for a kind that a retired model had subtracted. | The documents', and so the reference model's. A store forgets a kind that has no tuples and that no model admits, which keeps its kinds bounded. No answer depends on such a kind. |
| 5 and 6 | 5862 | A binding that was as asked was `unchanged`, and the oracle expected a change. | The reference model's. It counted that forgetting as a change of the facts. |
| 6 | 22651, 35706, 47999, 60800, 67955 | A suspension that its own request resumed was `verified`. | The product's, as told above. |
| 6 | 81154 | A role was emptied twice in one request, and only the first change was `unchecked`. | The oracle's. It now holds the change that dropped an action to account, and not a later one that dropped nothing. |
| 7 | 268507 | The safeguard let `leave` free somebody, if the request then resumed the group and suspended it again. | The product's. Such a suspension counts as one that stays. |
| 8 | 24241, 87499, 107253, 119147, 125359 | A model's dry run warned of blocks that had expired and were not yet swept. The request waited for the sweep, and did not warn. | The oracle compared two states, and now lets the sweep catch up before a store's models change. **The needless warning remains**, and the documents say so. |

Run 5 was of seeds 0 to 14,400, and run 6 of seeds 0 to 100,000, in which a failure ended its part of 100. Run 7 was of seeds 0 to 300,000, and had that one failure.
Run 8 was the first to write models while ended facts were unswept, and was stopped at about 140,000.

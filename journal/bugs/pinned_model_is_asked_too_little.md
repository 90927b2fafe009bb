# A change could be verified while a pinned model allowed by another way

State: mended.

**How it showed.** An independent tester of [the rule on pinned models](pinned_model_keeps_verified_access.md) got `verified` while a pinned check allowed, as in 0.2. Somebody left a ward of 3 or more charts, or of supplied rows. Or the older model subtracted a block through another link, or had the permission under another name.

**Cause.** Older models were asked only the checks that the newest made, and a relation that one lacked counted as a denial.

**Fix.** Wherever the newest model was not asked about each object, both models' rules are followed from the tuple. A lost relation is settled if the older model loses it by the same route, or provably gives it to nobody more. Any other is checked on each object on which the user may still have it.
If the older model lacks the relation, each of its relations on that type may be the former name, and must not allow more than the newest does. If it also has no such block, they must all deny.
A plain `revoke` whose check a store answers had asked only the newest model too, and now asks each.
The wider oracle then found, at seed 2,486, that older models were not asked about a permission which the newest only subtracts. They now are.

**Tests.** The ledger's `a_change_on_a_ward_of_any_size_is_verified_exactly_if_the_older_model_follows` and `a_block_must_hold_under_any_name_that_an_older_model_has_for_the_permission`. For the last two cases, `a_plain_revocation_is_unverified_if_an_older_model_allows_its_check` and `a_permission_that_the_newest_model_subtracts_must_be_gone_under_older_ones_too`. The oracle's `left_by_pinning` now covers memberships, links and offboardings.

**Cost.** While a laxer model is not retired, more changes are `unverified`: the access that it gives may be on another object than those that the change reached, or may depend on rows.

**Review.** An independent tester of the fix got a false `verified` for a block that the ward subtracts, and not the chart. The comparison forgot at each link that the way there had subtracted the tuple. That is mended, and the first test has such blocks too.

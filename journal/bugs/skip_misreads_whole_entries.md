# After a skip, a request applied at an attempt that had decided nothing, or was lost with one

State: mended. No release had it.

**How it showed.** The developers' first runs of the oracle with skips found three cases.

- A change to a store or a model ran out of fuel, and then applied as one whole entry. After a skip of any earlier entry, it applied at the first attempt. Its id comes from its position, so a later request that named the id failed, and a deleted store was back.
- A provider's request ran out of fuel, and was staged. It too applied at the first attempt, even if the provider had been told that it was refused.
- The skip of a commit that had been overtaken lost its request, although a later commit had decided and acknowledged it.

**Cause.** [The look ahead in the log](../plans-after-a-skip.md) did not count an entry without fuel as a further attempt, and looked for a provider's request in the wrong step of its stage. Nor did it look at the skipped entry itself.

**Fix.** It does all three. It also follows the attempts of an act, such as an appointment.

**Test.** `a_model_whose_first_attempt_ran_out_of_fuel_keeps_its_id`, `a_providers_staged_rename_does_not_move_ahead_of_a_revocation`, `a_providers_rename_that_its_stage_refused_does_not_apply_where_it_ran_out_of_fuel` and `a_request_outlives_the_skip_of_a_commit_that_was_overtaken`, in the crate `state`.

**Cost.** None.

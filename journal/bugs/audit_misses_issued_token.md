# `audit --actor` missed what an operator had done with a token that she had issued for another

State: mended.

**How it showed.** Eve issued a token for Bob, and appointed an account of her own with it. After her dismissal, `audit --actor eve` did not show that appointment.

**Cause.** The search and the segments' filters knew only an entry's actor.

**Fix.** Both also know the issuers of the entry's token, except root.

**Test.** The cluster test `a_search_for_an_actor_finds_what_was_done_with_a_token_that_she_issued`, and `a_sealed_segment_is_searched_for_the_issuers_of_its_tokens` in `crates/audit/tests/histories.rs`.

**Cost.** A segment's filter holds more names.

**Review.** By reading, the search and the filter take the issuers from one function. Nothing was found.

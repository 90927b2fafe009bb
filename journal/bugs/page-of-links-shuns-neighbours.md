# A page of 450 checks with links failed, and then plain checks did

State: mended.

**How it showed.** Independent testing of a1a4c50e checked 450 rows in one call, each with one link. The local cache said `too_complex`. A handle with no agent said `no_neighbour`, and then refused other checks too, although its three agents were healthy.

**Cause.** The links belong to the call, but each question laid all of them over the index again, and was charged for that. The request to a neighbour had a copy of them in each question too, and so passed the agent's 4 MiB. The worker held that against the agent.

**Fix.** Questions that follow each other and share what is given share one overlay. If all of a call's questions do, the request has it once. A call that is still too large is refused as `too_many_questions`, and counts as no failure of the neighbour's.

**Test.** `a_page_of_links_is_answered_and_a_call_that_is_too_large_shuns_no_neighbour` in `crates/cli/tests/cluster/filters.rs`.

**Cost.** Such a request has a new field, which an agent of 0.2 refuses. So agents are upgraded before the workers that fall back on them.

# Ordinary moves and roles committed a few at a time in the whole cluster

State: mended.

**How it showed.** On a very busy machine, `verify` found single `define_role`s and `set_parent`s waiting for up to 6 s, while grants were quick. Bursts of 20,000 single requests to 3 nodes took this long:

| the burst | with no window, a release build | with the bug, a test build | now, a test build |
| --- | --- | --- | --- |
| `set_parent` | 2.8 s | 11.7 s | 9.4 s |
| `set_parent` and `define_role` in turn | 1.9 s | 16 s for two thirds | 7.0 s |

The last column was measured beside a build and other tests, so the columns compare only roughly.

**Cause.** [The leader's window](costly_requests_add_up.md) let in 4 moves or 1 role at a time, however cheap they were.

**Fix.** Both now count as brief, of which 64 are let in at once. A role is held to that at its position, and is proposed again if it has over 2,000 actions to lose.
A move by somebody with the right `change` searches nothing. One by somebody who has only a scope is [held to its cost too](cheap_requests_wait_among_costly_ones.md).

**Test.** `a_role_that_is_taken_for_brief_is_redefined_only_if_it_has_few_actions_to_lose`. The window by kinds of request, and its test, gave way to fuel. The state's `each_kind_of_request_takes_the_fuel_that_it_did_when_entries_were_written` shows how little a plain move takes. No test times a burst of moves or roles.

**Cost.** Redefining a long role takes 2 entries.

**Review.** By reading, only a scope's request reaches the search of what it moves. A role's cost is a count of replicated facts, so every node judges it alike, and a role in a request that is not held to its cost still goes alone. Nothing was found.

# A SCIM removal with an empty list got a 204, and removed nobody

State: mended.

**How it showed.** Independent testing of a1a4c50e sent `remove` of `members` with `"value": []`, which the standard reads as everybody. The member was still allowed. By reading, it also found that a `replace` which named the members by `userName` emptied the group with a 2xx.

**Cause.** An empty list passed for Entra's list of leavers. A new member whose name was no id was left out in silence.

**Fix.** Both are a 400. Entra's dialect gives the empty list the opposite meaning, so neither is guessed. A `replace` that has some ids still removes whoever it does not list by id, as any clear removal in a malformed request does. One that has no id removes nobody.

**Test.** `a_removal_that_cannot_be_understood_is_an_error_and_empties_no_group` in `crates/scim/tests/scim/removals.rs`.

**Cost.** A provider that still sends another server's ids for some members adds nobody by that request, until it has imported ours.

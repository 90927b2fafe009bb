# A scoped administrator reached other stores through the right to break the glass

State: mended.

**How it showed.** In independent testing of a1a4c50e, the administrator of one ward granted herself a role that included `break-glass:emergency`, and then wrote a tuple in another department's store.

**Cause.** A scope refused that right only by its name. She could also move a patient under a resource on which somebody had it.

**Fix.** One search finds every change that gives the right to somebody new. It follows roles downwards, and reads the grants on each resource that a move newly puts above an object. Entries of earlier editions replay as they were.

**Test.** The rights' `a_scope_grants_no_role_that_breaks_the_glass` and `a_scope_moves_no_object_to_where_somebody_more_may_break_its_glass`.

**Cost.** Scoped administrators can no longer grant such a role, or move an object between wards that have their own holders of the right. A scoped grant reads its role's actions, and a scoped move reads the grants on its new ancestors, once for each request.

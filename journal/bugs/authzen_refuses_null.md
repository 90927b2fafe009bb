# AuthZEN refused an optional part that was null

State: mended.

**How it showed.** Independent testing of a1a4c50e sent `options`, `evaluations` and `page` as null, as common JSON libraries do for what is unset. Each got a 400 that named no field.

**Cause.** A default covers only a field that is absent.

**Fix.** These are read as OpenFGA's fields are, by one shared function. So are `evaluations_semantic`, and the action and the id that a search leaves out.

**Test.** The cluster's `an_optional_part_that_is_null_counts_as_absent`.
